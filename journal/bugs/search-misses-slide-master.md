# Search missed the words on a slide's master

**Found by** a tester (a model).

**How it showed.** A word that stood on every slide of a `.pptx`, because it was typed on the master or a layout, was not found. The file was not counted as skipped either.

**Cause.** Only the slides, their notes and their comments were read.

**Fix.** The shapes and tables of masters and layouts are read too. Their placeholders are left out: those hold prompts such as "Click to edit", which no slide shows, and which would make every presentation a hit for those words.

**Test.** "a slide's master and layout" in `TestExtract`.
