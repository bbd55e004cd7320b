# A full disk spoilt a download for good

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**Found by.** Independent testing of the clients (model-run), at `0096d7f5`.

**How it showed.** If the disk filled as `KEY.json` was written, each repeat of the command refused to overwrite that file.

**Cause.** The empty file was taken for the user's own.

**Fix.** The STAC item and the quick look get their names only once they are whole, as the product does.

**Test.** `test_a_download_whose_disk_has_filled_can_be_repeated`.

**Cost.** None.
