# Office files were published, unasked, with names that no page shows

- **Found by** a model tester of the apps.
- **How it showed.** A public copy had a name in a sheet's filter, the other choices of a drop-down, a citation, an index mark, a hidden variable or a column of width 0.
- **Cause.** The cleaner asked about words in elements that it did not know, but let all attributes and field codes pass.
- **Fix.** An attribute is asked about unless it is a code, a number or a known name of the layout, or all its words are in the text too. So are Word's field codes, what a formula quotes, and rows and columns too thin to show anything. They stay, since removing them could change what the file does.
- **Limit.** In an attribute that is not known to hold typed words, one word in lower case passes for a code.
- **Test.** `TestExamine`, with the examples of unshown_test.go. The lists were tuned on LibreOffice's templates and the sample files of three R packages.
- **Cost.** More files need consent, such as a sheet whose formula quotes a word that no cell shows, or a text with a citation manager's fields. Cleaning reads each part once more.
