# A slide's comment was published

- **Found by** a model tester of the clients.
- **How it showed.** The user was asked only about a part that was not understood.
- **Cause.** Impress writes comments with another prefix than Writer.
- **Fix.** A comment is known by its element's name alone.
- **Test.** `TestExamine`, with the examples of remnants_test.go.
- **Cost.** None.
