package home

// leastFile is what a small file of a sealed home is padded to. It hides a few dozen sources in the person's list and contacts.
const leastFile = 64 << 10
