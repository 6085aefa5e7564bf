# C16: the upgrade from 0.2.0 withdrew a story whose original had only moved

- **Found by** a model tester of the operator's tools.
- **How it showed.** A published story had been moved to a group. After the upgrade its public copy came down.
- **Cause.** Release 0.2.0 wrote a move as a new document and a plain deletion, and the upgrade withdraws copies whose originals are deleted.
- **Fix.** That release did leave a trace: the same device began the new document with the same bytes and the same file date, to the nanosecond. An admin's device looks for that before it withdraws, and links the copy to what it finds.
- **Test.** `TestACopyStaysUpIfItsOriginalWasMovedWithNoRecordOfTheMove`.
- **Cost.** One look through the device's documents for each such copy. A copy that an earlier upgrade has withdrawn must be published again.
