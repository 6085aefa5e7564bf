# Two quick acceptances cut a colleague's sentence short

Found by a tester, a model. An editor accepted suggestions 0.3 s apart while a colleague typed in that paragraph. Part of her sentence, and an accepted wording, went to a conflict copy.

The second acceptance was built on her save, which lacked the first. Any two concurrent acceptances were taken to be of one suggestion, and settled by their texts. That is now so only if they make the same change or touch the same passage.

Test: `TestTwoAcceptancesAreTypingTogetherUnlessTheyShareAPassage`.
