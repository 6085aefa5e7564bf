# A guest and a colleague who typed at once wrecked the text

- **Found by** a model tester, in two browsers with no fault.
- **How it showed.** At one point, nine seconds of typing gave a garbled story and over a dozen conflict copies. In different paragraphs there were sometimes conflict copies, and words were saved backwards.
- **Causes.**
  1. Each save was passed to the other side and joined at once, so each conflict clashed with the next save. Merges on both sides also crossed each other without end. That probably took the common base past the depth to which it is looked for, which would explain the clash across paragraphs; it was not traced.
  2. After an input method commits a word, Chromium sometimes leaves the caret at the start of the line, and does so again for each word. Why is not known.
- **Fix.** Nothing is passed to a side where someone is typing; both are joined once, after a pause of 3 s. An erasure and the end of a share do not wait. An editor's peer makes no conflict of what was just passed on. The editor keeps the caret after what was typed.
- **Tests.** `internal/peer/guests_typing_test.go`, and `TestTypingGoesOnWhenTheBrowserDropsTheCaretAtTheStartOfTheLine`.
- **Cost.** While both type, neither sees the other's words.
- **In one sentence.** That gave a conflict copy at each pause. The two sides are now [judged like colleagues](../joining-in-the-peer.md#a-guest-and-a-colleague).
