# An image on other machines emptied the bin of its original

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** An image of a fleet's disks ran for seven days while its original was stopped, and then deleted the objects of the products that had been removed in the image. So did any copy of a fleet of 0.4.0 that was upgraded before its original. Release 0.4.0 had stopped both.

**Found by.** The work on [the bin](../a-bin-and-known-stores.md), which accepted it as the price of a reboot that needs no operator.

**Cause.** A site's place had only the folder's inode and path, which an image has too. And since the places of 0.4.0 could no longer be worked out, any site took a mark of that release for its own.

**Fix.** A place has two names, and either keeps the tenure. One lasts until a reboot, and is that of 0.4.0, so its marks need no exception. The other lasts as long as the hardware: the board's UUID, the permanent addresses of the network cards, and the serials of the folder's drives.
These had been [dropped](an-image-passed-for-its-original.md) because any one may be unreadable or copied. Together they fail only if all are copied. Where none can be read, a reboot counts as a move, which loses nothing.

**Cost.** An operator must delete the mark if all sites reboot together on changed or hidden hardware, or if a fleet of 0.4.0 is rebooted and upgraded in one stop.

**What cannot be fixed.** Take a machine that removes a product and then runs for seven days. It must delete the objects. Now take the same machine, after a snapshot from which it will later be set back.
It reads the same bytes from its disks, its kernel, its clock and the store, so it deletes them too. The same goes for a snapshot that is resumed elsewhere with its memory, or with the same virtual hardware. Only a fleet that never deletes without an operator's word is safe from that.
`test_an_image_destroys_no_product_of_its_stopped_original` stays an expected failure for it.

**Test.** `test_a_reboot_leaves_a_folder_its_place_and_an_image_on_other_hardware_has_another`, and `test_a_copy_that_is_upgraded_before_its_stopped_original_deletes_nothing`.
