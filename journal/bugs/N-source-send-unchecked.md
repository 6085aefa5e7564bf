# A file that appeared while a source waited was sent unasked

- **Found by** a model tester of the clients.
- **How it showed.** A mail that was saved into the folder during the wait for the reporter went with the source's address.
- **Cause.** The files were examined at the start, and whatever was there later was sent as confirmed.
- **Fix.** A file that is new or has changed is examined as it is about to go. If the user would have been asked, it is left out and named. A pipe is asked about.
- **Test.** `TestAFileThatAppearsWhileASourceWaitsIsNotSentUnasked`.
- **Cost.** A file that changes in the moment between that look and its reading is still not noticed.
