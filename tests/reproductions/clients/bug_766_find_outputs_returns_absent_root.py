"""find_outputs must raise FileNotFoundError for a root that does not exist.

The control passes a glob below that root.
"""

import rangesort
from common import run_check


def check_behaviour(is_control):
    url = "sorted/*" if is_control else "sorted"
    try:
        urls = rangesort.find_outputs(url)
    except FileNotFoundError:
        return False, f"url={url} raised FileNotFoundError"
    return True, f"url={url} does not exist, but find_outputs returned url_count={len(urls)}"


run_check(check_behaviour)
