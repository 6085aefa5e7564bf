# A guest's merge undid a cut that made the text an earlier one again

- **Found by** a model tester of the clients.
- **How it showed.** A colleague put a name in, the guest's device merged that with her own edit, and he took the name out again. When an admin came online, the name was current, with no conflict copy. In the editor, where Backspace makes equal texts, a guest's words could go to a false conflict.
- **Cause.** A version of the copy was matched with the latest version of the original that had its bytes. Her edit was thus placed after the cut, and her merge looked like her own adding of the name.
- **Fix.** The match must come before the matches of that version's children, so the copy's order holds in the original.
- **Test.** `TestAGuestsMergeKeepsACutThatMadeTheTextAnEarlierOneAgain`.
