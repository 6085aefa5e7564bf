# A folder dropped a deletion that a colleague's edit had crossed

- **Found by** a model tester of the record of requests.
- **How it showed.** A published story's file was deleted while the peer was stopped, and a colleague then edited the story. The file came back, and the story stayed public.
- **Cause.** A folder deleted a document only if the file had been its current version. So the order of arrival decided which side won.
- **Fix.** The deletion follows the version that the file had, and the edit waits for review.
- **Test.** `TestADeletionStandsThoughAnEditArrivesBeforeItIsSeen`.
