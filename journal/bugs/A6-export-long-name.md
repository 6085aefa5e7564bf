# A6: one long name stopped `export --history`

- **Found by** a model tester of the kinds of fault in public reports.
- **How it showed.** A long name with a full stop near its start failed the export, with no history written.
- **Cause.** All that followed the full stop was taken for an extension, and added to the version's ID.
- **Fix.** An extension is at most 16 bytes.
- **Test.** `TestALongNameDoesNotStopAnExportOfHistory`.
- **Cost.** None.
