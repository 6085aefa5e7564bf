//go:build !linux && !darwin

package link

import "net"

func unsentLimit(net.Conn) int { return defaultUnsent }

func writeNow(net.Conn, []byte) int { return 0 }
