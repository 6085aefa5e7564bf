# C3: most of a departed publisher's stories stayed public when erased

- **Found by** a model tester, by reading the code.
- **How it showed.** After the publisher left or retired her laptop, and a restart, erasing any but her first 86 stories left the public copy up, and said nothing.
- **Cause.** A device's notes count up to 64 KiB, or 4 MiB for an admin. The index went by who was an admin now, and so dropped the notes that link a story to its copy.
- **Fix.** The larger room is for any device that has ever been an admin of the scope. The notes were still stored, so copies that were left up come down after the upgrade.
- **Test.** `TestAllOfAnAdminsNotesCountOnceTheyHaveLeft`.
- **Cost.** A former admin can make others index 4 MiB of notes, as they could before they left.
