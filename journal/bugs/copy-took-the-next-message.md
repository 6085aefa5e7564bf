# Copying one message took the following ones

**Fixed.** Found by a tester, a model.

Some programs put a bare `From ` line between the messages of a mailbox. Only a line with a sender and a time counted, so the later messages were part of the first, and `search --copy-to` gave them to new readers.

`startsMessage` now decides for search, the viewer and copies. A `From ` line starts a message if it is bare, has a time and a year, or is followed by mail headers. So a body's "From 9:00 to 10:30" no longer does.
The index is built again, since it holds where each message ends. Copies that were made before stay as they are.

Test: `TestAMailboxIsCutAtEverySeparator`.
