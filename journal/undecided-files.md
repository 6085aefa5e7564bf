# A file whose clash is undecided reaches nobody new

## The problem

When two versions of an office file, a photo or one row of a table clash, one keeps the name whole. It can have what the other took out.
It then went to guests, to newcomers without history, into exports and to the public as if it were agreed.

No choice of winner helps. If each side cut a name, both files have one. In a photo, a redaction and a touch-up are both just other bytes,
so two histories in which the sides have swapped those roles look alike to every peer.

## Options

Only the last was built. The others were judged by reasoning.

| Option | Why not |
|---|---|
| Neither file is current | `get` has no answer, and the file vanishes from every synced folder over any clash |
| Blank the cut cells of a table, as in prose | Tables already merge by rows. A program that reads `[...]` for a number gives a wrong sum, and no person need see the blank |
| Blank words inside an office file | A word can be split over runs, or be in a picture |
| Make the join a pointer, like a conflict copy | The limit on history would take the current file away |
| Refuse a grant without history meanwhile | One photo would hold up every invitation |
| The team keeps the file, and it goes no further unasked | Chosen. Those who have it could read both versions anyway |

## The rule

A file is undecided while it has a rival that may have taken something out of it. A rival is a concurrent version, or one that a conflict copy shows.
In a text the words tell. In any other file every rival counts, since a Word file whose words are harmless can still have the picture that was cut.

Nothing is stored for this. The first idea was a mark on the join, but the next save from an open office program would have dropped it, and that save has seen no more than the one before.
So a later version stays undecided, and is sealed behind the same horizons, until someone deletes, edits or renames the copy.
A write with no clash pays one look into a map.
A move to another scope leaves the rival behind. At first only a move to new readers asked, so a file could go to a closed group and be published from there with no warning. Every such move now asks.

## What it does not do

Whoever got the file before the other side's work arrived keeps it: no peer knew of the removal then.
Commits of chunks are their application's to merge, and a version that release 0.5.0 wrote cannot be told from one, so neither is ever undecided.

## Which files are undecided, and what a conflict copy is

In a clash of files that are not prose, the winner stays whole, and `get` tells of the clash. It is undecided if it may have what the other took out: a text such as a table if it has such words, and any other file always.

A conflict copy has no content of its own. Its manifest names the version that lost, and a reader needs that version's key.
So it is not listed for someone who may not read that version, while that is set aside, or once it has been declined, erased, or has passed the space's limit on history. That limit spares [a passage that was held out](../docs/reference/merging.md).
Editing a copy, moving it to another scope or giving it an ordinary name makes it a document of its own. So are the copies that earlier releases made, and the copy of an edit that follows a move.
