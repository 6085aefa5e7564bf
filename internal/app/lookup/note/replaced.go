package note

// ReplacedTopic with a document's ID after it names the version that a late redaction has replaced, in a copy or a move with new readers.
const ReplacedTopic = "replaced-text/"
