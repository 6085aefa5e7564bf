# Catching up: a hash tree in rank order

## The problem

A returning device must learn what it lacks at a cost that follows what is missing. The target allows 512 bytes of overhead
for each missing blob, and the first document within a second, so at 40 ms every round trip shows. A device often returns to
another host than the one it left. A writer can craft its IDs, so sums and XORs of them are out.

## The options

1. **A cursor and a digest**, the first plan. The device remembers its position in one host's order of arrival. A hash
   proves the result, and a comparison by ID repairs a mismatch or stands in for a missing cursor.
2. **A tree ordered by ID.** Both sides split the spans whose hashes differ, 16 ways at a time.
3. **A tree ordered by rank, then ID.** An item's rank is how many items its author held in the scope, which is nearly a clock
   that all peers share. The probe gives the hash of the device's set and its greatest member. If the host's set up to that
   member has the same hash, all the rest is what is missing.

`go -C experiments run ./catchup` runs them on a scope of 100,000 versions and checks every answer. A cell is the median of nine
histories: bytes of reconciliation in both directions, round trips until the last missing version is on its way, and CPU on both
sides. The machine was a shared 32-core AMD EPYC, and CPU times often moved by half between two runs.

- *In turn*: each author had seen everything.
- *Concurrent*: authors lag by up to three versions, and hosts store them in different orders.
- *1% offline*: as concurrent, and one version in a hundred was written up to 5,000 versions ago.
- *Hostile ranks*: as concurrent, and 1,000 old versions claim the highest rank.

| Traffic | Missing | Cursor, same host | Cursor, other host | Tree by ID | Tree by rank |
|---|---|---|---|---|---|
| in turn | 0 | 64 B, 1, 0 µs | 84 B, 1, 13 µs | 84 B, 1, 11 µs | 86 B, 1, 12 µs |
| in turn | 1 | 64 B, 1, 6 µs | 2491 B, 4, 579 µs | 2491 B, 4, 531 µs | 86 B, 1, 16 µs |
| in turn | 100 | 64 B, 1, 30 µs | 114580 B, 4, 10367 µs | 114580 B, 4, 12711 µs | 86 B, 1, 17 µs |
| in turn | 10000 | 64 B, 1, 824 µs | 3482760 B, 18, 145723 µs | 3482760 B, 18, 135046 µs | 86 B, 1, 297 µs |
| concurrent | 0 | 64 B, 1, 0 µs | 84 B, 1, 14 µs | 84 B, 1, 12 µs | 86 B, 1, 13 µs |
| concurrent | 1 | 64 B, 1, 7 µs | 2491 B, 4, 614 µs | 2491 B, 4, 585 µs | 86 B, 1, 20 µs |
| concurrent | 100 | 64 B, 1, 26 µs | 114580 B, 4, 11066 µs | 114580 B, 4, 12390 µs | 1220 B, 2, 164 µs |
| concurrent | 10000 | 64 B, 1, 1030 µs | 3482760 B, 18, 163581 µs | 3482760 B, 18, 164843 µs | 1221 B, 2, 576 µs |
| 1% offline | 0 | 64 B, 1, 0 µs | 84 B, 1, 13 µs | 84 B, 1, 12 µs | 86 B, 1, 13 µs |
| 1% offline | 1 | 64 B, 1, 7 µs | 2488 B, 4, 630 µs | 2488 B, 4, 663 µs | 86 B, 1, 19 µs |
| 1% offline | 100 | 64 B, 1, 41 µs | 113582 B, 4, 13731 µs | 113582 B, 4, 13628 µs | 2239 B, 3, 380 µs |
| 1% offline | 10000 | 64 B, 1, 797 µs | 3476002 B, 18, 160521 µs | 3476002 B, 18, 150444 µs | 17328 B, 3, 1750 µs |
| hostile ranks | 0 | 64 B, 1, 0 µs | 84 B, 1, 17 µs | 84 B, 1, 17 µs | 84 B, 1, 16 µs |
| hostile ranks | 1 | 64 B, 1, 5 µs | 2491 B, 4, 562 µs | 2491 B, 4, 627 µs | 2185 B, 3, 335 µs |
| hostile ranks | 100 | 64 B, 1, 28 µs | 114580 B, 4, 14534 µs | 114580 B, 4, 14307 µs | 3396 B, 3, 529 µs |
| hostile ranks | 10000 | 64 B, 1, 934 µs | 3482760 B, 18, 155876 µs | 3482760 B, 18, 166156 µs | 4440 B, 4, 1408 µs |

The trees do not depend on the order of arrival, so they cost the same at either host. With no cursor, option 1 is option 2.

## The choice

The tree in rank order. A cursor is the best at the host that issued it, by up to three round trips. But after a change of host,
which is when a failover or a reconnect wave can least afford it, 100 missing versions cost it 114 KB, over twice the allowance,
and 10,000 cost 3.5 MB and 18 round trips. Random IDs scatter the newest versions over the whole tree. The rank keeps them
together at every host. It also leaves no cursors to store, to reset after an erasure or to distrust after a restore.

The wrong guess was that a returning device nearly always holds an exact prefix. With concurrent authors, the median catch-up of
100 or more versions did not, because some missing version ranks below the device's greatest. It took a second round trip, and
with offline authors a third. The answer to a probe limits the harm: it lists the newest 16 members and doubles each span before them.

## Details

- The tree is a radix tree over rank and ID, so its shape depends on the members alone and any span of it has a defined hash. No
  choice of ranks makes it deeper than 320. Adding a member to 400,000 and hashing again takes 2.8 µs.
- A hostile rank costs round trips, as the last rows show, for as long as the item is held. It never changes the result.
- Hashes are whole SHA-256. Half would nearly halve the bytes, but a writer chooses both sets of a collision, and 2^64 work is too little.
- A step keeps no state. If a reply would pass 256 KiB, one hash stands for all the remaining spans. Some of them are then
  compared twice, and an ID may be reported twice. An exchange stops after 20,000 messages; a hostile peer can start another, so
  the caller must limit its rate.
