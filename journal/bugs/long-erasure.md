# L5: erasing a long history took time with the square of its length

- **Found by** a model tester of the limits.
- **How it showed.** Erasing 100,000 versions took 58 s of CPU, and saves in other spaces waited 1.5 s, on the host too.
- **Causes.** For each version, the search for conflict copies went through all the versions: 41 s. And under the node's lock, each version left the digest by a scan of its block of 1,024: 0.6 s of a hold of 0.8 s.
- **Fix.** The first uses a set, as does the choice of named versions. The digest finds a member by bisection, and drops a block's first without moving the others.
- **Figures.** The case went from 64 s, 58 s of CPU and a stall of 1.5 s, to 8 s, 9 s and 0.3 s (one run each).
- **Test.** `TestErasingGrowsInProportionToTheHistory` builds the code with a counter on each statement, erases 600 and 2,400 versions in three ways, and names any statement whose count grows like a square.
- **What is left.** The versions leave the index in one step under the lock, at about 2 µs each. A host that has lost its archive still reads its whole store before it serves.
