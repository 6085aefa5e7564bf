# Where comments live, and how they keep their place

An editor wants to query a sentence without changing it. What is said about a story is often more dangerous than the story: "cut her name, she is the source".
So a comment must be sealed, erasable, and absent from every copy. The options were reasoned about, and only the chosen ones were built.

## Storage

| Option | For | Against |
|---|---|---|
| In the text, as markup | Moves with the passage | Goes into every published copy, download and synced file unless each one strips it |
| Notes | A reader may write one | No erasure reaches a note, and a device's notes stop at 64 KiB in a scope |
| Versions of the document itself | Erased with it for free | Every comment is a concurrent head, for each merger to step around |
| A new kind of item | Readers could comment, and it could be erased | A new case in the gate, the index, catch-up, vouching and erasure |
| A resource for each comment | Each can be erased alone | Finding a document's takes an index, and an erasure misses those still on their way |
| **One second resource, the margin** | Sealing, receipts, setting aside and erasing apply as they are | A host sees which document has comments |

Each remark is a version with no parents, so there is nothing to merge and thinning finds nothing superseded. The margin's nonce has a fixed mark,
and the vault refuses to open such a version as a document in one place. A mark inside the manifest would have told hosts no less, since timing
links the two. It would also have let a writer make an ordinary document vanish from the list of deleted ones.

## Who may comment

A lawyer must be able to query a sentence, and must not be able to change it. Hosts have to enforce that without a key.

| Option | Against |
|---|---|
| Let every reader comment | It widens each `read` grant that was ever made, and released rule sets never change |
| A flag on a `read` grant | Narrowing, grants to groups and heirs all compare levels, and each would need a second form |
| A group for comments, in which the lawyer writes | A second key, digest and erasure for each scope |
| **A level between `read` and `write`** | Its number in a record cannot be its rank, since 3 is taken |

The margin's mark, which was counted above as a cost, is what lets a host tell a remark from an edit. The mark alone is not enough: a version
lends support to its parents, so a commenter could have revived a removed colleague's late remark. A remark therefore stands alone.

Whether an item still counts is worked out once for each author and set of grants. The first idea was to read the level off those grants.
But then a writer who is lowered to `comment` while offline loses comments that they had the right to make all along.
So an author's remarks have a signer of their own, which is judged at `comment`. Their vouches and versions are still judged at `write`.
The first build lost a commenter's remarks at each restart, because the store's index has no nonce. A start now reads each version that could be a remark.
A flag in the index would save those reads, but a copy from an earlier release would then judge the same remark differently.

A commenter cannot erase. An erasure reaches all of its signer's own versions, so a former writer could change the text with one.

## The anchor

| Option | Against |
|---|---|
| The quotation with its surroundings, as in Web Annotations | A copy of the text outlives `erase --version`, an owner's limit and a grant without history |
| A hash of it | A name can be guessed from its hash |
| A Yjs relative position | Only a browser can resolve it, and it is lost when the editing state starts afresh |
| **A version and a byte range** | Needs that version, and a diff |

A quotation is thus read from its version, by those who can read that. Before a device erases versions, it pins their threads to the latest one that stays.

The first plan gave newcomers without history the open threads. But the comment's own words can name what was cut, so remarks count as history.

A diff alone lost a paragraph that was both moved and reworded. Such a passage is now looked for in the new line that has most of its paragraph's words.

## Suggestions

| A suggestion is | Against |
|---|---|
| A version that is set aside | A host would have to take versions from a commenter, and one vouch would make it the text |
| The new wording of its passage | People select a sentence and change one word. The rest, with any name in it, would outlive `erase --version` |
| **Edits to its passage** | It cannot be shown once its version is gone, unless it still fitted then |

Accepting could have been a three-way merge. It is an exact match of the passage, because a lawyer's wording was for those very words.
That alone does not keep a cut name out, since a suggestion elsewhere may repeat it. So one with a word that the document has lost altogether does not fit either.
This also stops some innocent suggestions, which a writer can then type.

Accepting is two writes: the version, and then the remark that says so. In the other order a crash would report a change that was never made.
In this order it leaves a suggestion that no longer fits. The remark names the version, and counts only while that is not set aside.
Hosts cannot read a remark, so each reader drops a decision or a new pin whose author was no writer then.

## Cost

One document of 21 KB, with 60 threads on 60 different versions and 1,200 remarks, on one very busy machine, once:

| | |
|---|---|
| Listing, with the passages unchanged | 54 ms |
| Listing after every passage was reworded, which is a confined diff for each version | 2.8 s |
| The same again, from remembered places | 56 ms |
| A newcomer's grant, until they have all the threads | 0.5 s |

## The form of a remark

A document's comments are in a second resource, its **margin**, whose nonce begins with the bytes `00 "margin" 01`. A margin never opens as a document.
Each comment, reply or resolving is one **remark**: a version of the margin that has no parents, no blobs and no other items that it needs.
A host can see all of that without a key. It takes a remark from anyone with `comment`, and any other version only from someone with `write`.
A remark counts for as long as its author may comment. After that it is judged like [the work of a writer who is cut](../docs/reference/lease.md).
A writer accepts or declines one that is set aside with a version of the margin that has the remark as its parent.
