package schema

// QuestionBringBack is the [Disclosure.Question] of a put that may bring back what has been taken out since its download.
// Only that as [Consent.Answers], or [WriteOptions.BringBack], lets it go ahead.
const QuestionBringBack = "bring-back"
