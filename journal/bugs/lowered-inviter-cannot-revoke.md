# An inviter whose terms were lowered cannot remove her invitee

- **Found by** a model tester, and repeated on real processes.
- **How it shows.** The owner gives a writer a last day, and leaves her the right to invite. Her `revoke` of someone whom she had invited exits 1, and names the owner as one who can.
- **Cause.** Lower terms [revoke the old grant](../changing-terms.md) and keep its invitees. A cut needs a live grant above its target, and her new one is not above them.
- **What was done.** The manual did not promise otherwise, and the answer is true, so the manual now says it. Letting a new grant cut below an old one would change the rules, and with them what stored records mean.
