# F22: a light device dropped its synced folder's documents

**Found by** a model tester.

**How it showed.** After a phone had read many photos, `get` failed offline for the documents of its synced folder, which the manual says it always keeps.

**Cause.** The budget knew of pins, and not of folders.

**Fix.** A folder has its scope kept whole for as long as it is synced (`Budget.KeepScope`).

**Test.** `TestALightDeviceKeepsTheDocumentsOfItsFolders`.

**Cost.** A folder's documents count against the budget with their history, as pinned ones do, and can take the device over it.
