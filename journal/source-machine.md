# Leaving nothing on a source's machine

After `source join --send`, the home alone gave back the file and named the reporter.

Only the chosen design was built. The others lost by reasoning, and have no figures.

| Option | Why not, or why |
|---|---|
| Delete the home at the end | A crash leaves all of it, and deleted blocks stay on the disk |
| A home sealed under a key in memory | Unreadable after a crash, but its files show that something was sent, when, and how much |
| Everything in memory | A leak can be larger than memory |
| **The home in memory, and the store in sealed files that are deleted once open** | The kernel frees them however the process ends |

## The way back

The identity is derived from six words of the EFF's long list (77 bits) by Argon2id. No salt can be kept, so one guess tries
every source at once; 30,000 sources leave 62 bits, at 256 MiB a guess. Putting a salt in the link would make the source keep the link.

The code is always shown. Behind a flag it would be asked for too late: a source learns that they want a reply after sending.
The source's home peers keep a sealed list with the space on it, so the code and any community peer are enough.

## A link used up by a lost identity

A source who stopped while the reporter was offline left an acceptance in the mailbox. The reporter's device then admitted an
identity that no longer existed, and the next try was told that someone else had used the link.

| Option | Why not, or why |
|---|---|
| Derive the identity from the link | Anyone who sees the link reads the conversation |
| Let a newcomer replace a holder who has written nothing | The reporter's device cannot know of an upload under way. Someone with a stolen link would then read it |
| Send a retraction | A crash sends none. After a grant, reopening the link could undo a revocation |
| **Enquire first, and accept when the inviter answers** | One more notice each way. An identity that is gone never accepts |

A colleague's `join` does the same while it waits, which is what lets Cancel use up nothing. It accepts when its wait runs out.
