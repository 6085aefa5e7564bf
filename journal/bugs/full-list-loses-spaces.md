# A full list lost spaces and sources

**Found by** a tester, a model, on the real programs.

**How it showed.** About 2,500 contacts filled a person's list. No command failed, and the status had no warning. `recover` then exited 0 without her spaces and sources.

**Cause.** An entry that did not fit was only logged. One that came from another device was dropped, and contacts sort before spaces.

**Fix.** A device keeps every entry. Only the copy for the home peers is cut to size, and contacts, followed links and read marks give way first. The status then says so. A new contact or followed link is refused once three quarters of the list are used. A new space or source is refused once those alone fill it. Spaces that a full list lacks are listed again at the next start.

**Test.** `TestAFullListKeepsSpacesAndSources` in `internal/peer`.

**Cost.** A person can add about 1,900 contacts, where it was 2,500.
