package sandbox

// confine has nothing to give up: a WebAssembly module can call only what it was given.
func confine(Limits) error { return nil }
