# A redaction is a clean version and an erasure, by IDs and places

**The problem.** A model that tried the product as a newsroom's editor found no way to take a name out. By hand it meant erasing each autosave that had the name, half typed or whole, and then finding the comments, copies, guests' copies and publications.

## What is stored

| Option | Outcome |
|---|---|
| Keep a list of the words in the space, so that every device can apply it to whatever comes later | No. The list is the secret, and every member and newcomer would hold it |
| Keep salted hashes of the words | No. A name is guessed in seconds |
| Keep nothing, and do it all within the request | No. A crash between the clean text and the erasure leaves the history, and nobody is told |
| **Store an intent of version IDs and byte ranges, before the first change** | Chosen. It says nothing that its versions do not, and is deleted when they are |

The yes is a keyed hash of the places. Its key lives only in the process, or the hash would test guesses at the words. It leaves out autosaves and merges, since with those nobody could agree while a colleague types.

## Half-typed saves

A search for the name misses `by Zofia Woj`. A search for pieces of three letters misses `by Zo` and every slip, and would erase `Mar` on its way to `Market`.
So a piece counts only if no word of the clean text begins or ends so, and any autosave within two minutes of a hit goes too, but for the last of its spell. Thinning would take most of those within ten minutes anyway.

A first version also searched the editor's updates. That was dropped: an update may hold no text that its version lacks.

## Comments

| Option | Outcome |
|---|---|
| Erase the comment | Its replies go with it, and they were to stay |
| Post it again as the redactor's | The thread's ID, author and date change, and replies lose their place |
| **A stand-in, shown under the comment's ID and author, and marked with who redacted it** | Chosen. It counts only from an admin or the author |

A stand-in is sealed under today's key. So a comment that a newcomer without history never had would reach them. Such a comment becomes one blank.

## A public copy is withdrawn, not edited

Blanking the public text in place would keep the link up. But a publication must have a private original, and that version is erased. Publishing the present text would send out changes that nobody has released.

## Those who were offline

A test asks every read route on every device, and opens all that its keys open. It found three leaks in what a returning device does, and one loss:

| Found | Cause | Fix |
|---|---|---|
| The old title in the history | A save that was made again kept its own path | It takes the eraser's |
| The name, typed anew, in a copy that waited for review | Only the places that the eraser had changed were blanked | The device has the erased text and the clean one, so the blanks tell it the words. It blanks them throughout its unsent saves |
| The name in a comment that was written offline | The erased text is gone before comments are settled | The text is kept in memory while a comment on it is unsaved |
| A typing colleague's last words were lost | The second look erased an autosave that had yet to be merged | Only a version whose work is in the document counts as an autosave |

The second fix rewrites by spelling, which merges never do. Here it is no guess: the eraser has put a blank for just those words, and destroyed the versions that had them.

Two kinds of work are sent before their device can know: a copy, which is a new document, and edits that reach the hosts while the redactor is away. Both left the name in the first version of this feature.
A mark in the space would let any admin's device clear them, but would tell every member what was redacted where. So the redactor's own device keeps the ID of the clean version for 30 days. It reads the words off the late text, by the places of the blanks, and clears only what does not build on that version.
Its first rule spared a story that had the words *now*. That would have blanked a copy of a text in which they had been put back on purpose, and taken out again. A later version that brings the words in now ends it.

A tester (a model) then had two admins redact different words while apart. Each erased the base, so the texts could not merge: one stayed and the other became a conflict copy, and both words were back. Clearing only its own words does not work for either device, since that erases the clean version which the other goes by. So whichever is first reads the blanks of both.

## Work that crosses a redaction

Four ways to leave the name were left after that. Each needs the words at a time when nothing has them.

| Left in | What tells the words | What lost |
|---|---|---|
| Whole files that a colleague saved during the request | The request. It now clears all that does not build on a clean text, where it took only autosaves, and is pending if anything is left | Joining those saves at each look. Only the colleague's device still has their base, so their last words became a conflict copy |
| Comments that were sent while the redactor was out of touch | The request again, which goes on in memory until the device has caught up. After a restart, the commenter's device, which keeps the text that it commented on in memory | Erasing the last version only after catching up: the words must go from a seized laptop at once. A short hash: even 16 bits confirm a suspect |
| The copy of a move that was called off | The copy's first version, as for any copy. The move's link now leads to it. If it only repeats an erased version, no words are needed | Acting before the move is called off, which races with the keeping of the mover's edit |
| The name typed anew, where its sentence has been reworded | If that came afterwards, the clean version in the history. If it came first, the one run of capitalised words that the blank's passage has lost | Sealing the words under a secret of each erased version, so that only its holders can read them. That is exact, but takes an entry for each autosave |

The last of these is a guess that rewrites, which nothing else here does. It is held to a passage that has gained a blank and has lost just one name, which the story has nowhere else, in a version that has been erased. If it is wrong, a colleague's new sentence has `[...]` for a name that someone had just taken out of the story. It never erases the story's own history.

Late work is cleared without a preview, and a first version erased the only text of a mover's edit along with the name. So each last text that goes is first kept for review, with blanks.
A story that has moved away and has the name in its title is erased whole at the old place, with its comments, as a yes would.

A yes used to name each version, so nobody could give one while a colleague's synced folder was saving. It now names the first version that goes, and the places in the text.

## Colleagues who were cut off together

Their saves are on each other's devices, so they cannot be dropped and made again, and the redactor's device has to clear them. A tester (a model) found the name still in the history of all four of its stories.

The first guess was that edits which arrive already merged were not counted as late. That was wrong: five scenes whose edits were far from the name left no trace of it. The causes were these:

| Found | Cause | Fix |
|---|---|---|
| The name in the history, and in a comment | A blank was placed by exactly 24 bytes on either side, and the edits had changed some of those | A side is shortened to what both texts have, if that is at least 8 bytes and occurs once in each |
| The first colleague's edit was lost | The second one's device merged its save with the first one's as the base, so the clean text seemed to undo that edit. Its version was then erased for the name | The base is the version at which their work left the present text |
| The name in a title that was given offline | Unsent saves lost the words only from their texts | They lose them from their paths too |

Reading the words off the merged text as well was not built. It would place a blank beside any edit, but these saves often end as a conflict copy with no merge.
So an edit within 8 bytes of the blank can still hide the words. A comment is cleared by its author's device, 15 seconds after the text that it was written on has been erased. The tester's scene looks 30 seconds after the heal, and still found the comment. After 65 seconds it found nothing.

## Telling the words exactly

Reading the words off the blanks failed in [five more ways](bugs/offline-colleague-kept-a-redacted-name.md), so the option that had lost above was built after all.

| Option | Outcome |
|---|---|
| More rules for the blanks | No. Nothing in two texts shows whether `Nowak` was named by itself, and a wrong guess rewrites Jan Nowak |
| Note the places in the clear | No. They give the length of each word of the name |
| Seal them under a hash of the erased text | No. The clean text and a guess would open them |
| Seal the words themselves under each erased version's key | No. It would also clear a nickname that the story never had, but an old backup would then give up words that it never held |
| **Seal the places under a hash of the version's ciphertext, which has a random nonce** | Chosen. It tells a holder only which of their own words were named |

## What a crossing leaves in a history

An edit that crossed a move stays in the old place's history, and a copy's history keeps what a late cut took out of it. Redact clears both. Nothing does so unasked, and [the design that would](limits-tried.md#those-that-were-refuted) needs the gate. These were weighed against it:

| Option | Outcome |
|---|---|
| An admin's device erases the crossed edit once the new place has the same bytes | Built, in `experiments/carried`. It clears one save that met no other edit. With two saves, or an edit at the new place, only the merge arrives there, so erasing would destroy the last copy of a saved version. In all three cases the outsider had read the edit before the move arrived |
| Hide such versions in `log` and `get` | Not built. The reader's device has the bytes and the key, so it would only look fixed |
| Erase a copy's first version once the cut has been blanked | Not built. Whether a cut came first goes by dates, and nothing may be destroyed on the word of one clock. Later cuts are also placed by that version |

To lose nothing, each crossed save has to be made again at the new place, as a returning device does with those that it never sent.

## Speed

The story has 20 KB and 5,000 autosaves. The figures are single runs on four cores of a busy machine, so only the CPU time can be compared.

| | CPU in reading histories, for two previews and two yeses | Of which searching |
|---|---|---|
| Search each version whole | 25.7 s | 11.3 s |
| Search only where a version differs from the one before | 13.5 s | 0.3 s |

A preview then takes 1.2 to 1.4 s. What is left is opening the versions, and 43% of that is Brotli. Keeping the chunks that neighbouring versions share would save most of it, and was not tried.
