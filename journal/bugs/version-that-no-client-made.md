# A check read a version that no client had made

**The check was wrong.** `promise_check.py` with seed 91620 read the last write's bytes under another version.

The run's own history has that version. An owner's peer made it, to join five heads. Its first parent is that write, and the twelve texts that had lost were listed as conflict copies.

The check writes random bytes, and had assumed that peers never join those. But a short file with no zero byte counts as text. Here three heads and their base were such,
so one could seem to bring back a word that another had cut. Peers join that unasked.

The check now judges a join as the write that its first parent leads to. On the kept record it finds no violation. It still does if the joins' parents are reversed, or if they are not marked as joins.
