# Repeating `put DIR` undid a colleague's redaction

- **Found by** a model tester.
- **How it showed.** A folder was imported, a colleague redacted one of its documents, and the same command made the old text current again.
- **Cause.** An import compared each file with the current version only.
- **Fix.** A file is left out, and named, if it equals a version from before another device's last change, or is dated before that change. The date covers versions that were erased or thinned. Putting the file by itself still replaces the text.
- **Test.** `TestRepeatingAnImportUndoesNoColleaguesChange`.
- **Cost.** An import reads the history of each document that exists already. A clock that is ahead can have a good file left out.
- **What is left.** A deleted or wholly erased document is made anew. An erasure keeps neither a name nor a sum to compare with. A file with a new date also passes if its own version was erased.
