package alias

const (
	// MaxAliases caps a person's aliases. Each keeps connections and a store open on every device.
	MaxAliases = 250
	// Draws is how many secrets are tried for an alias whose home peers are strangers to the reporter.
	Draws = 256
	// maxKeys caps the keys of one alias, retired ones included.
	maxKeys = 256
)
