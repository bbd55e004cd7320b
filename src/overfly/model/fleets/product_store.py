"""The table `[overfly.product_store]` of the fleet file. It has no secret, since that file is copied into records."""

from typing import Annotated

from msgspec import Meta

from overfly.model.inputs.fields import Table


class ProductStoreSettings(Table, frozen=True):
    """An S3-compatible store in which products are kept."""

    endpoint: Annotated[
        str,
        Meta(
            pattern=r"^https?://[^/@?#\s]+$",
            description='a scheme and a host with no path, such as "https://s3.example.org"',
        ),
    ]
    bucket: Annotated[
        str,
        Meta(
            pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]*$", description='only the bucket\'s name, such as "imagery"'
        ),
    ]
    keys_file: Annotated[
        str, Meta(pattern="^/", description='an absolute path, such as "/etc/overfly/store-keys"')
    ]
    """The absolute path, on each control site's host, of a file in the format of `~/.aws/credentials`."""
    prefix: Annotated[
        str,
        Meta(
            pattern=r"^([A-Za-z0-9_-]+(/[A-Za-z0-9_-]+)*)?$",
            description="letters, digits, _, - and single slashes, with no slash at either end",
        ),
    ] = ""
    region: Annotated[str, Meta(pattern=r"^[A-Za-z0-9_-]+$", description='a name such as "eu-west-1"')] = (
        "us-east-1"
    )

    @property
    def url(self) -> str:
        return f"{self.endpoint}/{self.bucket}/{self.prefix}"
