"""The status page in headless Chromium."""

import contextlib
import re
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from support.process import wait_until

CHROMIUM_ARGUMENTS = [
    "--headless=new", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1280,1000",
    "--disable-background-networking", "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]

COUNT_PIXELS_SCRIPT = """
const canvas = document.getElementById(arguments[0]);
const color = parseInt(getColor(arguments[1]).trim().slice(1) + 'ff', 16);
const image = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
const pixels = new DataView(image.data.buffer);
let count = 0;
for (let offset = 0; offset < pixels.byteLength; offset += 4) {
  count += pixels.getUint32(offset) === color;
}
return count;
"""

EDIT_RESPONSES_SCRIPT = """
const fetchOriginal = fetchJson;
fetchJson = async (path) => {{
  const body = await fetchOriginal(path);
  await ({function})(body);
  return body;
}};
"""


class StatusPage:
    """Queries run as scripts, because a refresh of the page can remove an element."""

    def __init__(self, driver):
        self.driver = driver

    def open(self, api, fragment=""):
        self.driver.get(f"http://operator:{api.token}@{api.address}/{fragment}")

    def set_viewport(self, width, height):
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
            "width": width, "height": height, "deviceScaleFactor": 1, "mobile": False})

    def get_bounds(self, selector):
        return self.evaluate_on_element(selector, "getBoundingClientRect().toJSON()")

    def wait_for_refresh(self):
        """Waits until the coordinator's time on the page has changed."""
        header = self.get_text("#coordinator")
        wait_until(lambda: self.get_text("#coordinator") != header, "the page is refreshed")

    def evaluate_on_element(self, selector, expression):
        return self.driver.execute_script(
            f"return document.querySelector(arguments[0])?.{expression}", selector)

    def get_text(self, selector):
        is_visible = self.evaluate_on_element(selector, "checkVisibility()")
        return self.evaluate_on_element(selector, "innerText") if is_visible else ""

    def get_figure(self, name):
        """Returns the value and the caption of one of the job's figures, as two lines."""
        return self.driver.execute_script("""
            return [...document.querySelectorAll('#job-figures dt')]
              .find((term) => term.textContent === arguments[0])?.nextSibling.innerText ?? '';
        """, name)

    def wait_for_figure(self, name, pattern):
        return wait_until(lambda: re.search(pattern, self.get_figure(name)),
                          f"figure name={name} matches pattern={pattern}")

    def get_phase_times(self):
        """Returns the displayed duration of each phase, by name."""
        cells = [line for line in self.get_text("#phases").splitlines() if line]
        return dict(zip(cells[::2], cells[1::2]))

    def edit_responses(self, function_source):
        """Applies a JavaScript function to the body of each later API response."""
        self.driver.execute_script(EDIT_RESPONSES_SCRIPT.format(function=function_source))

    def wait_for_text(self, selector, expected_text):
        wait_until(lambda: expected_text in self.get_text(selector),
                   f"selector={selector} shows text={expected_text}")

    def count_elements(self, selector):
        return len(self.driver.find_elements(By.CSS_SELECTOR, selector))

    def count_pixels(self, canvas_id, color_name):
        return self.driver.execute_script(COUNT_PIXELS_SCRIPT, canvas_id, color_name)

    def take_console_errors(self):
        return [entry for entry in self.driver.get_log("browser") if entry["level"] == "SEVERE"]


@contextlib.contextmanager
def start_browser():
    driver_path = shutil.which("chromedriver")
    assert driver_path, "chromedriver is not on PATH; ./test.sh installs it"
    options = webdriver.ChromeOptions()
    options.ignore_local_proxy_environment_variables()
    for argument in CHROMIUM_ARGUMENTS:
        options.add_argument(argument)
    with webdriver.Chrome(service=Service(driver_path), options=options) as driver:
        yield StatusPage(driver)
