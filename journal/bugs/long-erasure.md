# L5: erasing a long history took time with the square of its length

- **Found by** a model tester of the limits.
- **How it showed.** Erasing 100,000 versions took 58 s of CPU, and saves in other spaces waited 1.5 s, on the host too.
- **Causes.** For each version, the search for conflict copies went through all the versions: 41 s. And under the node's lock, each version left the digest by a scan of its block of 1,024: 0.6 s of a hold of 0.8 s.
- **Fix.** The first uses a set, as does the choice of named versions. The digest finds a member by bisection, and drops a block's first without moving the others.
- **Figures.** The case went from 64 s, 58 s of CPU and a stall of 1.5 s, to 7 to 9 s, 7 to 10 s and 0.3 to 0.5 s (one run before, five after, on a busy machine). One of the five just missed the half second that the case allows.
- **A writer's erasure was worse,** which the case does not try. It lists its versions, 8,192 to an order. A host recalls the history a page each millisecond, and after every page each order read all its fellows' targets again. Each new order also searched the archive for all its targets under the lock. Now the orders wait until the recall is done, their head judges for all, and only a page of targets is searched for before the recall. With the first fix alone, 100,000 versions took 46 s and stalled other spaces for 5.6 s. They now take 14 s, with a stall of 1.0 s (one run each).
- **Test.** `TestErasingGrowsInProportionToTheHistory` builds the code with a counter on each statement, erases 600 and 2,400 versions in three ways, and 24,576 in several orders. It names any statement whose count grows like a square.
- **What is left.** The versions leave the index in one step under the lock, at about 2 µs each. Each of a writer's orders still passes once over the whole history, as it hides and as it destroys, so that erasure would still miss the case's half second. A host that has lost its archive still reads its whole store before it serves.
