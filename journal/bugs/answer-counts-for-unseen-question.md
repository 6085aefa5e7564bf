# A yes to a held file counted for a question that nobody had seen

**Found by** a tester, a model. A colleague cut a name between `folder list` and `folder allow`, and the name was sent. The app never showed that a dragged file would bring a cut back.

**Cause.** An answer named only a path, and was compared with the stored question, which the news had already replaced. The app's card had a fixed text.

**Fix.** An answer can name its question, as the app's does, and the card shows the whole message. One that names none is refused if the question has changed and has not been listed since. Each further change to the original makes a new question.

**Tests.** `TestAnAnswerCountsOnlyForAQuestionThatWasShown`.
