# Offboarding a source named it to the keepers and the community peers

- **Found by** model testers of members and teams (T3).
- **How it showed.** `offboard` proposed to suspend the source's key, under the reporter's everyday key. `sees` asked her home peer for its listing.
- **Cause.** Both cover the spaces of aliases, and then passed the key to the everyday identity.
- **Fix.** The three functions by which a key reaches the list ask whether it is a source's (`members/sources.go`). A device that lacks a source's space cannot tell. It looks a stranger up by the first byte of the key, and suspends them only if they are listed.
- **Test.** `TestNoCommandNamesASourceToTheList`. The lookup for `sees` was checked only on the real program, and the device that cannot tell has no test.
- **Cost.** Each lookup of a listing walks the device's spaces. The key of a source whose space has been deleted is no longer known for one.
