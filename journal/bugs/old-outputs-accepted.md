# A data folder with outputs of an earlier form was accepted

**Mechanism.** Custody and second copies. **Harm.** Security hole, crash or hang.

**How it showed (C28).** `overfly up` accepted a folder that version 0.1.0 had left with a job under way, and each satellite
that read one of its tiles crashed.

**Found by.** The review at `3e71279`.

**Cause.** The form of the outputs between steps had changed, and the folder's format number had not.

**Fix.** The format is now 2. To refuse every folder in format 1 would put its delivered products out of reach, though nothing about
them has changed. So such a folder is refused only while a node in it holds a piece that is not of a product, and is otherwise
taken over.

**Test.** `test_a_folder_with_outputs_of_an_earlier_form_is_refused_untouched`, in `tests/runtime/test_data_format.py`.

**On real folders.** Folders that 8c9164f and 3e71279 had written, with a job that had yet to capture, were taken over, and that job was
delivered. The fix first marked a folder as taken over before its fleet was compared, so one that was then refused could no longer be
started by the version that wrote it: `test_a_folder_in_format_1_that_is_refused_for_another_reason_is_not_taken_over`.

**Cost.** A new format number. Jobs with data in orbit must end before an upgrade, also in a folder whose outputs already had the new
form, since format 1 does not say which they have. An earlier version refuses a folder that has been taken over.
