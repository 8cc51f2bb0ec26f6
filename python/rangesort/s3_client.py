"""Creates a botocore client from the same AWS_ variables that the rangesort program reads."""

import ipaddress
import os
from typing import Any
from urllib.parse import urlsplit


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


def create_s3_client() -> Any:
    """Raises ValueError for a plain HTTP endpoint on another host, unless AWS_ALLOW_HTTP=true."""
    import botocore.session  # The optional dependency `s3`.

    endpoint_url = (os.environ.get("AWS_ENDPOINT_URL_S3", "").strip()
                    or os.environ.get("AWS_ENDPOINT_URL", "").strip())
    _check_endpoint(endpoint_url)
    session = botocore.session.Session()
    # An instance's role is valid only at Amazon, so its token must not go to another store.
    if not (_is_amazon_endpoint(endpoint_url)
            or os.environ.get("AWS_EC2_METADATA_SERVICE_ENDPOINT")):
        session.get_component("credential_provider").remove("iam-role")
    client = session.create_client(
        "s3", endpoint_url=endpoint_url or None, region_name=os.environ.get("AWS_REGION") or None)
    # Recent versions of botocore also take an endpoint from ~/.aws/config.
    _check_endpoint(client.meta.endpoint_url)
    return client
