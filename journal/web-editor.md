# The web editor

## The problem

The editor must show colleagues' changes live and never drop typed text. The same documents are also written by the command
line and by synced folders, as plain bytes, often offline.

## Options

Only the last was built. The others were ruled out by argument, not by measurement.

| Option | Verdict |
|---|---|
| Save with a base version, and ask the user on conflict | Two people typing conflict on almost every save |
| A CRDT in the page | Exact, but the document stops being a plain file. Every other writer would have to be diffed into it anyway, and the page needs a library or a second merge |
| Merge in the page | A second implementation, in JavaScript, that must give the same bytes as the one that folders use |
| Merge on the server, in stateless rounds | Chosen |

A round sends the page's last agreed text and its present text. The server merges them with the merge of the document's
heads, writes the result if it is new, and answers with edits against exactly the text that was sent. If the user typed
meanwhile, the page ignores the edits and takes the text that it sent as the next base. A round with no answer is repeated as it
was. The cost is two copies of the text in each round, hence the 1 MiB cap. A round on 5,000 words takes 6.4 ms with its fsync.

A paragraph is one line, so a line merge would conflict whenever two people touch one paragraph. The editor looks again at
each conflict word by word. What still conflicts is kept twice, without markers: markers that appear under the caret get typed into, and then published.

## What failed

When two peers each merge and type on, their heads have two nearest common ancestors, and the base must be the merge of those.
The first version did that with a budget of 256 merges, and then took one ancestor. The guess was that this could only cause a
conflict. It passed with two browsers, and a test with three real peers saving without pause then had one word 27 times.

`TestTypistsWhoNeverCatchUp` reproduces it without a network. Three typists, each up to two saves behind, 10 seeds, 900 words in each cell:

| Words lost / repeated | At separate points | At random points | At one point |
|---|---|---|---|
| A budget, then one ancestor | 1 / 19 | 1 / 7 | 2 / 23 |
| Each set of ancestors merged only once | 0 / 0 | 0 / 5 | 0 / 6 |
| And insertions slid to one canonical place | 0 / 0 | 0 / 0 | 0 / 0 |

Two typists were exact in all three. The budget ran out because the same bases were rebuilt again and again. Sliding
matters because ". Three" before a full stop and " Three." after it are one insertion, and two diffs could pick differently. A history
that is too costly is now an error, and its versions stay concurrent.

A screenshot showed "4.8" and "4.9" merged as "4.8 .9", because the point split the number. By the same rule, edits to
each half of 4.2 would have merged cleanly into a figure that nobody wrote. A number is now one word.

## Three people at one point

With 100 seeds, three typists at one point still lost 2 words and repeated 5 of 9,000. A three-way merge is not associative. A peer
that merges A with C, and then B, writes "A C B", where another writes "A B C". Later merges read that as a move. Two moves of one
word leave two copies in a base, and if each side has a different one, both count as deleted.

Three designs were run on five typists, up to three saves behind, who saved 14 times each in 100 seeds. Each save added a unique word and a common one:

| Of 7,000 of each | Unique words lost / repeated | Common words lost / repeated |
|---|---|---|
| Three-way merges | 17 / 2,382 | 6 / 2,199 |
| The same, with the base corrected for removals that no save had made | 0 / 804 | 23 / 663 |
| A replay, in which each token has an identity and a place in a tree | 0 / 0 | 0 / 0 |

The second would have passed the old test, whose words were all unique, while losing more of "the" and "a". Using the replay only
after a conflict was also tried. The two merges then disagreed about order, and with erasures 4 deleted words came back. So the editor
always replays. That costs 3.7 ms instead of 0.1 for two versions of 5,000 words, and 107 instead of 12 for 200. Nothing new is stored.

`TestACrowdAtOnePointLosesNoWord` adds corrections, paragraphs and the page's rounds. The replay passed its first 100 seeds, and then lost
5 words and revived 4 in 2,000 others. Two insertions that had been cut down to "the" were taken for one change, and a diff pinned a space instead
of a word. With those fixed, it ran on 4,000 seeds that had not been used, from 2,000,000:

| Lost / extra / out of order | Three typists, 212,710 words | Five typists, 213,980 words |
|---|---|---|
| Three-way merges | 17 / 2,362 / 504 | 285 / 85,276 / 3,031 |
| Replay | 0 / 0 / 0 | 0 / 0 / 0 |

A comparison of the two merges also showed that the three-way one could run two words into one, when each side changed what parted them.

What remains was measured with variants of that test that were not kept:

- More than 32 saves in a row are replayed as one edit, so that a day offline stays cheap. A peer that has only part of them can order
  words differently. Three typists at one point, apart for 35 saves, lost none and had 80 extra in 15,881.
- A merge by another program can look like a move, so a merge now insists on the copy of a moved word that it kept. Where four typists
  changed from the old merge to the new halfway, that cut the loss from 18 to 2 of 11,292.
- While one of four stays on the old merge, 21 of 11,292 are lost. With all four on it, 6 are.

## Access to the app

A cookie was ruled out because browsers send it to every port of 127.0.0.1, so any local server would receive it. The token
is a header instead. Downloads and the browser's command line cannot carry a header, so they get single-use tickets. The
server lists its own operations and does not mount the peer's API, so a page cannot link a device or sync a directory.
