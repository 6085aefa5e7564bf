# A7: two different texts were called the same

- **Found by** a model tester of the web app.
- **How it showed.** History said "The words are the same" of two Latin-1 versions that differ.
- **Cause.** Every byte that is not UTF-8 became the same replacement character.
- **Fix.** Each such byte has its own character. Versions that agree only as far as they could be read are not compared.
- **Test.** `TestVersionsThatDifferAreNotShownAsTheSame`.
- **Cost.** None.
