# A4: a source's message could never be sent

- **Found by** a model tester of the web app.
- **How it showed.** A pasted mail or PGP message was held, with nothing to confirm.
- **Cause.** The message form did not ask the guard's question, as uploads do.
- **Fix.** It asks, and sends on a yes.
- **Test.** `TestASourceCanSendAPastedMail`.
- **Cost.** None.
