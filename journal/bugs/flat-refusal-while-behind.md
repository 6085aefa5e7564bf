# A device that lacked records said that it had no access

**Found by** a load run with 900 people. At the first check, a reader was refused a saved version with "this takes read access".
That run kept no records, so the cause was found by reading, and a directed test then gave the same words.

**Cause.** A refusal waited for records only in the first 10 s after a start, or after a notice of a grant. A device that was further behind, or whose grant had no notice,
answered `forbidden` or `not_found` from its old records, even while its host was saying that more were to come.

**Fix.** A refusal is treated like any other answer. While records are on their way it waits up to 10 s, and is then `unavailable`. A device that is offline or cut off still refuses, and says how old that may be.
This covers levels, groups by name or ID, closed groups, publications and changes of access.

**Not chosen.** `unavailable` whenever the copy is not current. A reader who is offline would be told to try a write again that will never be allowed.

**Wrong guess.** We suspected that a live write, which may pass a long run of grants, could reach a device ahead of its own grant. That is not needed: the check asks for versions whether or not the reader holds them.

**Tests.** `TestADeviceThatLacksRecordsGivesNoFlatRefusal`, all five of whose requests fail without the fix, and `TestAnOfflineRefusalSaysHowOldItMayBe`.
