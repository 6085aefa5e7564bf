# A sentence landed in a colleague's paragraph

Found by testers, which are models. One person added a sentence at a paragraph's end, while another began a new paragraph there offline. The sentence ended up in the new one.

Typing that only added words was combined letter by letter, and the order of two runs at one point is chance.

Typing that was done apart is now merged by paragraphs if one side made a line end next to the other's change, or typed a word that the other cut.

Test: `TestASentenceStaysOutOfAParagraphThatWasBegunThereApart`.
