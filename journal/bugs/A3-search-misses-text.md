# A3: search missed names, and did not say so

- **Found by** a model tester of a day at the desk.
- **How it showed.** Names were missed in UTF-8 with one bad byte, in older encodings, in JSON's escapes and in HTML's entities. A hyphen that does not break was dropped.
- **Cause.** A guessed encoding was taken for the truth, and applied to the whole file.
- **Fix.** What is UTF-8 stays, and each other byte is shown as in Windows-1252. Such a file is counted as not wholly searched, with the new reason `encoding`. Lines with escapes or entities are indexed a second time, spelt out.
- **Test.** `TestExtract`.
- **Cost.** Latin-1 files are now counted too, though they are read rightly. Escaped lines count twice against the limit on words.
