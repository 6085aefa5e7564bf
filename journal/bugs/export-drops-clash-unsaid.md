# An export left out a concurrent version unsaid

Found by a tester, which is a model. Of two `put`s that lay side by side, `export` wrote one and said nothing. Only `get` of one file looked. An export now names each such document.

Test: `TestAnExportSaysThatItLeavesOutAConcurrentVersion`.
