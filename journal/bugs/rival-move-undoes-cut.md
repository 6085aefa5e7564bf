# The second of two moves undid a cut or a deletion

- **Found by** a model tester of the record of requests.
- **How it showed.** Two people moved a story into one group, one of them offline. The other then cut a name, or deleted the story. After the heal the uncut copy had the path.
- **Cause.** The copies were given only each other's changes from before the moves.
- **Fix.** The second mover also carries what has been done to each copy since, and folds its copy into the other if both went to one path. This happens once, as the move ends. If the first copy is out of its reach, it leaves a note, and the first mover's device does it. Doing it for every document with two ends was rejected: a person who had long since deleted one copy as a duplicate would lose the other.
- **Test.** `TestWhatTakesWordsAwayReachesAStoryThatMovedOrCameBackMeanwhile`, the routes with rivals.
