# Retiring a computer ended the long lease that it had set

- **Found by** a tester, which is a model.
- **How it showed.** A lease of 72 hours fell to 60 s after `device retire` or `keep-off`, and nobody was told.
- **Cause.** Any setting by a retired device could only shorten the default, in case a thief had made it.
- **Fix.** The device that makes the cut first signs the lease again. Changing the rule instead would have lengthened the leases of existing spaces at the upgrade.
- **Cost.** A lease that a thief set stays if it had reached the retiring device. `space lease` shows it.
- **What remains.** A device that keeps a space off itself has nobody to sign for it.
- **Test.** `TestWhatAnOwnerSetOutlastsTheKeyThatSignedIt`.
