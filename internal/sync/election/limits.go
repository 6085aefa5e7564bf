package election

// maxLeap is how far one message can raise the round. Otherwise one host could use the numbers up.
const maxLeap = 1 << 20
