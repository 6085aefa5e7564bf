package ownlist

const (
	// keptForSpaces is the part of the list that new contacts and followed links leave free.
	keptForSpaces = 256 << 10
	// oneSpace is enough for a space, or for an alias with a key for each of many devices.
	oneSpace = 64 << 10
)
