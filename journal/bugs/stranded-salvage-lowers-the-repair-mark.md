# A receipt could leave before a repair was on the disk

- **Found by** a model, in reading what `history` asks of the disk. No run has shown a loss.
- **How it could show.** A receipt waits for its item and for the latest repair. Placing a stranded salvage set that mark to the salvage's old entry,
  so the next receipt did not wait for a repair that had just been appended.
- **Cause.** Callers assigned the mark, and one had an entry that was not new.
- **Fix.** `history` can only raise it.
- **Test.** `TestPlacingAnOldSalvageLetsNoReceiptOvertakeANewerRepair`.
- **Cost.** None.
