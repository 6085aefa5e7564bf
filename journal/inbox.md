# The inbox is worked out when it is asked for

After an editor asked a question in a comment, the reporter's page said that nothing waited. Nothing answered "what changed since yesterday?" either.
The options were reasoned about, and only the chosen ones were built.

## The entries

| Option | Against |
|---|---|
| A log that each delivery adds to | It costs every delivery. It is a second copy of paths and comments, which each erasure and loss of access must find, and a crash can leave a gap in it |
| **Work them out from the store, for each question** | A question costs time in proportion to the documents |

The delivery path is untouched. Between questions a device remembers the IDs and times of each document's recent versions, and reads a document again only if its heads or counts have changed.

`BenchmarkInbox` in `internal/peer` has 10,000 documents. It was run once, on three busy cores:

| | |
|---|---|
| The first question after the import | 379 ms |
| Each later one, while the import is unread | 26 ms |
| The same, once it is read | 19 ms |

An open web app asks every 2 s, or after 50 times as long as the last answer took, up to 20 s. In this space that is about 1% of a core, however many writes arrive.

## What has been read

| Option | Against |
|---|---|
| One time for each person | Work that was done offline arrives with an older date, and would never be news |
| The ID of each version that was read | An import of 100,000 files takes 100,000 marks, and thinning removes the versions that are marked |
| One time for each author's device | A clock that was once a year ahead hides a year's work |
| **A span of one device's own clock, for one document, remark or import** | A device keeps only so many |

The first build added a mark each time that an open document changed. By arithmetic, 25 minutes of typing together would then have used up all the marks,
and every older change would have counted as read. A document's marks are now joined, and are made only when it is opened and left.

| The marks travel in | Against |
|---|---|
| Notes in the space | Hosts and colleagues would see when each person reads. Notes are never deleted, and their room is needed for safety |
| **The person's sealed list** | A confined phone cannot read it, on purpose |

Each device has an entry of its own there, so none overwrites another's. An alias has its marks in its own list, or every device would hold the times at which a source wrote.

## When an alias sends its marks

At first it sent them at once. "Mark all as read" then sent the reporter's list and each alias's in the same instant, to home peers that could compare notes.

| Option | Against |
|---|---|
| Keep an alias's marks on one device | A source's message stays unread on the others |
| Send them after a random delay | Each list still follows one of the reporter's, which adds up over weeks |
| **Send the alias's list every 5 to 15 minutes, changed or not** | A small message for each alias, and the other devices learn late |

The list is not padded for this, so its size can still show that something was read in those minutes. So can the alias's being online at all, soon after a source wrote.
