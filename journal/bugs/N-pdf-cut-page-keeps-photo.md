# A PDF kept the photo of a page that was cut out

- **Found by** a model tester of the clients.
- **How it showed.** Page 1, split off with `pdfseparate`, was published with the photo of page 2 inside.
- **Cause.** All that the shared list of resources named was copied.
- **Fix.** Pictures and patterns stay only if the commands of a page, or of something that it draws, name them. Fields and descriptions of a missing page go too.
- **Test.** `TestExamine`, with the examples of remnants_test.go.
- **Cost.** The commands of a page that has pictures are unpacked twice. Fonts still have the cut page's letters.
