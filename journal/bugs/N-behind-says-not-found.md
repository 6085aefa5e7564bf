# A device that was behind denied a saved document

- **Found by** a model tester of the core.
- **How it showed.** It reached one host of three, and answered `not_found` for the path of a document that a colleague had saved.
- **Cause.** Only a document that was named by its ID had the state of the copy checked.
- **Fix.** An unknown path gives `unavailable` too, unless the copy is current or the device is offline.
- **Test.** `TestAPeerThatIsBehindDoesNotDenyAPath`.
- **Cost.** A mistyped path gets that answer too while the device is behind.
