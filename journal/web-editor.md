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

With 100 seeds, three typists at one point still lose 2 words and repeat 5 of 9,000. The likely cause is that a three-way merge is not associative:
peers order three insertions differently, and a later merge reads that as a move. Giving each word an identity by
replaying the history should end it, at the price of a diff for every version since the last common one. That was not tried.

A screenshot showed "4.8" and "4.9" merged as "4.8 .9", because the point split the number. By the same rule, edits to
each half of 4.2 would have merged cleanly into a figure that nobody wrote. A number is now one word.

## Access to the app

A cookie was ruled out because browsers send it to every port of 127.0.0.1, so any local server would receive it. The token
is a header instead. Downloads and the browser's command line cannot carry a header, so they get single-use tickets. The
server lists its own operations and does not mount the peer's API, so a page cannot link a device or sync a directory.
