//go:build !linux

package releases

func copyCapabilities(_, _ string) error { return nil }
