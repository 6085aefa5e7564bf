# A folder sent a name that was cut from a file which cannot be read

- **Found by** a model that reviewed an earlier fix.
- **How it showed.** A colleague cut "Müller" from a `.doc` file. A new text with that name was sent unasked.
- **Cause.** To ask less often, the folder looked for the lost words in the bytes of the file, as if they were UTF-8. That missed other encodings, compressed formats and short names.
- **Fix.** The search of the bytes is gone. For a day after such a file is replaced, any text that gains a word is held.
- **Why the question is not narrower.** A file that cannot be read may have lost any word. Its readers can open the old version, but a text that repeats the name outlasts the erasure of that version, and can be published.
- **Test.** `TestAReplacedFileThatCannotBeReadMayHaveLostAnyWord`.

A model tester found that the argument for the day of questions does not cover a file that has only been appended to.
