# A guest's paragraph doubled when two admins took it in

Seen once under load by a tester, a model. Two admins' devices each wrote the guest's save as a version of their own. Someone then added to the paragraph, or moved it, on one of the two.

The merge went by the version before the guest's, so each side seemed to have added a paragraph. If both sides have taken in the same save, that is now their base.

Test: `TestAGuestsParagraphThatTwoAdminsTookInIsThereOnce`.
