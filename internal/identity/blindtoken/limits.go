package blindtoken

// Batch is how many tokens are signed at a time.
const Batch = 16
