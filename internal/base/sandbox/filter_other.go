//go:build unix && !(linux && (amd64 || arm64))

package sandbox

func filterSystemCalls(Limits) error { return nil }
