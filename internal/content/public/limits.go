package public

// answerBytes ends an answer. The last blob may go past it.
const answerBytes = 512 << 10
