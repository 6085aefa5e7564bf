# The web editor

## The problem

The editor must show colleagues' changes live and never drop typed text. The same documents are also written by the command
line and by synced folders, as plain bytes, often offline.

## What came first, and failed

The first editor sent its whole text in each round, and the server guessed the edits from word differences. Three-way merges are
not associative, so five simulated typists at one point lost 17 and repeated 2,382 of 7,000 words. A replay that gave each word an
identity, a sequence CRDT of our own, brought that to none of 426,690. That simulation typed whole words. Real people are saved in
mid-word, and two who both began with "The" got one "The" between them, or "e mayor". A difference cannot tell two equal edits
from one. It also merged "was not cleared" with "was convicted", and showed a merge as saved that no reader got.

## Options

| Option | Verdict |
|---|---|
| Mend the replay again | No amount of work recovers what a difference leaves out |
| Store the document as Yjs updates | Folders, `get` and search would need a CRDT to read a file |
| Plain text with the updates beside it, and Yjs in the peer too | A peer could then join typed versions exactly with no browser open. Neither of the two Go ports that were tried could be fetched. Yjs in a JavaScript interpreter would run colleagues' bytes in the process that has the keys. Not built |
| Plain text with the updates beside it, and Yjs in pages only | Chosen. The peer later got [a reader of the updates](joining-in-the-peer.md), and a bound on long rows of plain versions |

| What a save carries, for one word in a story of 27.5 KB | Added to the store |
|---|--:|
| The whole state, deflated | 10.8 KB |
| Only its own update, 49 bytes | 3.3 KB |
| Nothing, as a plain write | 3.3 KB |

Both are in the product. The first is needed after a plain version, so that what was derived for it is fixed for good, and every
500th save, to bound opening. The update is in the manifest because that is sealed and passes the gate already. So is the caret.

Yjs keeps deleted text for undo. The page therefore sends updates made on a second document that has no undo, where Yjs has
dropped that text. A version's update then holds nothing that the version's text lacks.

## Plain versions

Two tabs that each turn one plain write into edits would insert it twice. The edits' author ID is therefore a hash of the parents
and the change, and the change is taken from the parents' state, not from the tab's. Doing that for every plain version since the first
would cost as much as the history. Skipping some would give one text different IDs in different tabs. Instead about one in 32 of a long
row is an origin, picked by its ID. States of different origins are never combined: their texts are merged, and the merge has the least of the origins.
An erased version takes its edits with it. Editors that have them go on, and their next save holds the whole state.

## When a CRDT is the wrong answer

A CRDT never reports a conflict, so it would make "was not convicted" too. Making every concurrent change to a sentence a conflict
would stop people typing together. What differs is whether they could see each other, so each save says whether its peer was offline,
when its first edit was made, and whether it revised a sentence or wrote on. The rules are at `judge` in `internal/app/merging/typing`.
A CRDT also makes one correction twice if two people made it apart, so such revisions are merged as texts even when they do not clash.

The 3 and 15 seconds are judgement, not measurement. A clock that is more than 15 seconds slow turns typing together in one
sentence into a conflict, which loses nothing.

## Wrong guesses

- That CodeMirror would keep a composition going through a colleague's change to its line. "みなと" became "み港". Colleagues'
  edits now wait until the composition ends.
- That its read-only setting stops every command. Enter still changed a reader's text.
- That a clash should be settled at once. While both people typed on in that sentence, each settlement clashed with the next save:
  up to 17 copies from two short passages. A clash now waits until the other person pauses, and makes one.
- That opening a document may settle any fork. It made a conflict copy of a recording, before anyone had chosen.

CodeMirror adds a style element, which the policy forbids. A nonce would have been an exception to the policy, so its rules go
into a constructed style sheet, and the policy is unchanged.

## Access to the app

A cookie was ruled out because browsers send it to every port of 127.0.0.1, so any local server would receive it. The token
is a header instead. Downloads and the browser's command line cannot carry a header, so they get single-use tickets. The
server lists its own operations and does not mount the peer's API, so a page cannot link a device or sync a directory.
