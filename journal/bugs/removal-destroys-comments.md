# A removal destroyed saved comments and the replies to them

- **Found by** a model tester.
- **How it showed.** In a space without hosts, a writer's saved comment vanished when she was removed, and so did a colleague's reply. Nothing was listed for review. With hosts, a reply went with a late comment.
- **Cause.** `Vault.Margin` left out every remark that was set aside, a thread needed its first comment, and the lists for review skipped margins.
- **Fix.** A remark that is set aside is listed and reviewed like a version. The decision is a version of the margin with the remark as its parent. A thread whose first comment does not count begins with its first reply.
- **Test.** `TestALateCommentWaitsForReviewAndTakesNoReplyWithIt`.
