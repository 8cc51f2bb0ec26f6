"""Creates a botocore client from the variables and the profile that the program reads."""

import contextlib
import ipaddress
import os
from collections.abc import Iterator, Mapping
from typing import Any
from urllib.parse import urlsplit


class _Variables(Mapping[str, str]):
    """A view of os.environ. As in the program, surrounding whitespace is ignored, and an empty
    variable is unset."""

    def __getitem__(self, name: str) -> str:
        if value := os.environ[name].strip():
            return value
        raise KeyError(name)

    def __iter__(self) -> Iterator[str]:
        return (name for name in os.environ if name in self)

    def __len__(self) -> int:
        return sum(1 for _ in self)


def _is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _is_amazon_endpoint(endpoint_url: str) -> bool:
    host = urlsplit(endpoint_url).hostname
    return host is None or host.endswith((".amazonaws.com", ".amazonaws.com.cn", ".api.aws"))


def _check_endpoint(endpoint_url: str) -> None:
    endpoint = urlsplit(endpoint_url)
    if (endpoint.scheme == "http" and not _is_loopback_host(endpoint.hostname or "")
            and os.environ.get("AWS_ALLOW_HTTP", "").strip().lower() != "true"):
        raise ValueError(
            f"the S3 endpoint host={endpoint.hostname} is not on loopback, and plain HTTP would "
            "let records be read or changed in transit: use https://, or set AWS_ALLOW_HTTP=true")


def _find_endpoint_url(session: Any) -> str:
    """botocore reads the profile's endpoint only from release 1.31, and after the credentials."""
    for name in ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"):
        if url := os.environ.get(name, "").strip():
            return url
    profile = session.get_scoped_config()
    if (os.environ.get("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS")
            or profile.get("ignore_configured_endpoint_urls", "")).lower() == "true":
        return ""
    services = {}
    if name := profile.get("services"):
        config = session.full_config
        services = config.get("services", {}).get(name) or config.get(f"services {name}")
        if not services:
            raise ValueError(f"services={name} is absent from the AWS configuration file")
    return services.get("s3", {}).get("endpoint_url") or profile.get("endpoint_url", "")


def _strip_web_identity_token(params: dict[str, str], **_: object) -> None:
    """botocore sends the token file with its final line feed."""
    params["WebIdentityToken"] = params["WebIdentityToken"].strip()


def _add_bucket_slash(request: Any, **_: object) -> None:
    """The program lists /BUCKET/. A gateway that serves that path redirects botocore's /BUCKET."""
    path, separator, query = request.url.partition("?")
    request.url = f"{path.removesuffix('/')}/{separator}{query}"


def _stop_region_search(response: Any, **_: object) -> None:
    """botocore answers a redirect without a region with HeadBucket, even that of a HeadBucket."""
    from botocore.exceptions import ClientError  # The optional dependency `s3`.

    if response and response[0].status_code in range(300, 400):
        raise ClientError(response[1], "HeadBucket")


@contextlib.contextmanager
def _translate_source_errors() -> Iterator[None]:
    """botocore passes on whatever a credential source raises, such as FileNotFoundError."""
    from botocore.exceptions import BotoCoreError, ClientError  # The optional dependency `s3`.

    try:
        yield
    except (BotoCoreError, ClientError):
        raise
    except Exception as error:  # Its attributes may hold the keys.
        raise OSError("the S3 credentials cannot be loaded: check credential_process and the files "
                      f"that the AWS configuration names: {type(error).__name__}: {error}"
                      ) from None


def load_static_credentials(client: Any) -> tuple[str, ...] | None:
    """Returns the keys of `client`. Renews temporary ones if they are due, and returns None."""
    from botocore.credentials import RefreshableCredentials  # The optional dependency `s3`.

    credentials = client._request_signer._credentials
    with _translate_source_errors():
        keys = credentials and credentials.get_frozen_credentials()
    return None if isinstance(credentials, RefreshableCredentials) else keys


def create_s3_client() -> Any:
    """Raises ValueError for a plain HTTP endpoint on another host, unless AWS_ALLOW_HTTP=true."""
    # The optional dependency `s3`.
    import botocore.config
    import botocore.configprovider
    import botocore.credentials
    import botocore.httpsession
    import botocore.session

    variables = _Variables()
    session = botocore.session.Session()

    def set_setting(name: str, value: str | bool | None) -> None:
        session.get_component("config_store").set_config_provider(
            name, botocore.configprovider.ConstantProvider(value))

    set_setting("profile", variables.get("AWS_DEFAULT_PROFILE") or variables.get("AWS_PROFILE"))
    # These two also apply to the token service. An empty path would turn verification off.
    set_setting("ca_bundle", variables.get("AWS_CA_BUNDLE")
                or session.get_scoped_config().get("ca_bundle")
                or variables.get("REQUESTS_CA_BUNDLE") or True)
    session.set_default_client_config(botocore.config.Config(proxies={}))
    session.register("provide-client-params.sts.AssumeRoleWithWebIdentity",
                     _strip_web_identity_token)
    session.register("before-sign.s3.ListObjectsV2", _add_bucket_slash)
    session.register("needs-retry.s3.HeadBucket", _stop_region_search)
    endpoint_url = _find_endpoint_url(session)
    _check_endpoint(endpoint_url)
    sources = session.get_component("credential_provider")
    sources.providers = [
        botocore.credentials.EnvProvider(variables) if source.METHOD == "env" else source
        for source in sources.providers]
    # botocore has no setting for the proxies of the instance metadata service.
    sources.get_provider("iam-role")._role_fetcher._session = botocore.httpsession.URLLib3Session(
        timeout=session.get_config_variable("metadata_service_timeout"))
    # The program does not read these files of boto 2, so it would have another identity.
    sources.remove("ec2-credentials-file")
    sources.remove("boto-config")
    # An instance's role is valid only at Amazon, so its token must not go to another store.
    if not (_is_amazon_endpoint(endpoint_url)
            or os.environ.get("AWS_EC2_METADATA_SERVICE_ENDPOINT")):
        sources.remove("iam-role")
    with _translate_source_errors():
        session.get_credentials()
    return session.create_client(
        "s3", endpoint_url=endpoint_url or None, region_name=variables.get("AWS_REGION"))
