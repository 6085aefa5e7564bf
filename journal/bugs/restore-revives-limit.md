# A lifted limit on history came back after a restore, and an upgrade undid an owner's choice

- **Found by** a model tester of the operator's tools. The fix for [D4](D4-retirement-revives-limit.md) had made both.
- **How it showed.** A desktop lifted the laptop's limit, lost its store and fetched it back. Both devices then had the limit again. And after the upgrade from 0.4.0, a retired laptop's limit and a departed admin's name for a group beat what the owner had chosen since.
- **Cause.** A device has one note for each topic. While it was behind, the desktop repeated the laptop's limit, and that replaced its own lifting. As for the upgrade, 0.4.0 numbered its revisions without the notes of former authors, which now count.
- **Fix.** Each word on a limit has a topic of its own, so none replaces another, and the order of arrival plays no part. Waiting until the device is current would have left a restored device that believes itself current. A choice whose heads show that another's author had gone outranks that one. A note that cannot be read now suspends the limit, where it used to be passed over.
- **Test.** `TestRepeatingAnOldLimitDoesNotReplaceItsLifting`, `TestWhatAnOwnerChoseAfterARetirementOutranksTheRetiredDevicesWord`. The unreadable note has none.
- **Cost.** Each change of a limit keeps one small note for each of the owner's devices.
