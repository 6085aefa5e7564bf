# Cleaning published a name that no page showed

**Found by** a model tester, with 14 files from LibreOffice 7.4. 4819b15 has the bug too.

**How it showed.** `publish` asked nothing, and a follower found the name in the file. It was in a cell that a merge, a format or protection hid, a filtered item of a pivot table,
a slide master, the header of a default page style that no page had, a switched-off header beside `word/document2.xml`, a PDF's drop-down, or the bookmark of a cut page.

**Cause.** All text in a body's paragraphs and cells counted as shown. The default page style counted as used, and Word's main part was known by one name.

**Fix.** The two kinds of header are removed. The rest stays, since removing it could change the pages, and is asked about. A master's or a covered cell's words are asked about only if the text lacks them, except in Excel's format, where any covered value is.

**Test.** Fifteen more examples of `TestExamine`, each seen to fail before. The tester's script passes, and plain files of seven types from LibreOffice raise no question.

**Cost.** A PDF with a drop-down, and a workbook whose formulas are hidden, now need consent.
