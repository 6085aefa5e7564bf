# A file is read only if every part is

Search took a file for read unless a reader reported a known problem. Each part that no reader knew was a silent miss.
Now a part is read, known to have no words, or counted. The lists in `filetext` name what can be left out, so a part that nobody thought of is searched or counted.

## Two readings

The guard, the merge and the history's comparison use the same parser as search. These options were weighed by reasoning.

| Option | Why not |
|---|---|
| One reading for all | A logo would make every Word file partial, and a synced folder would ask about every picture and recording. Extra words would change the outlines that folders have stored |
| **`Extract` gives the wording, and `ExtractForSearch` adds asides and doubts** | Chosen. An aside is words outside the wording, and a doubt is a gap that only search and the viewers report |

## Mail

go-message refuses a message for one malformed header, drops all of a header's parameters for one malformed name, and converts the bytes of text parts. Leaks are full of such mail.
enmime now cuts headers and parts, Go's own libraries undo base64 and quoted-printable, and what they cannot read is counted. It keeps no order among headers of different names.

A lenient parser of our own was built, and dropped. It read eleven more of the test's 26 odd messages wholly, but by guesses that we would have had to keep up.

## PDFs in reordered scripts

PDFium gave a page from Chromium with some Arabic words reversed and others not, Hindi with spaces inside words, and Thai with syllables doubled. Nothing in the text shows which happened.
So such a file is always counted, and those other spellings are searched too. That can give a false hit.

## Turned pages

| Option | Outcome |
|---|---|
| Follow a photo's orientation tag | Not built: scans have none |
| Tesseract's own detection, `--psm 1` | It misread 3 of 6 turned pages of one or two lines |
| **Turn a page until Tesseract is sure of most of it** | Chosen. A photo with no words is read four times |

## What is still taken for read

Letters that a PDF draws as outlines beside real text, a font that maps its shapes to other ordinary letters, and a short encoded string in a text that does not declare it.
