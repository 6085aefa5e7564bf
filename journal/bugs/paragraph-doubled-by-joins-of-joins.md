# A join of two joins doubled a paragraph

Found by `mixed.py`, seed 60103. Two devices had each joined the same two additions, in different orders. The join of those had one of them twice.

Two versions with several nearest ancestors get a base that is joined from those. If that clashed, the base could lack all of the loser, whose paragraph then seemed to have been added twice.

Such a base now takes all of the loser that clashes with nothing. A merge that still repeats a paragraph of one of those ancestors is a clash.

Test: `TestAParagraphThatTwoJoinsPutInDifferentPlacesIsThereOnce`.

That seed still doubled two paragraphs in a run after this fix, by a route that has not been traced.
