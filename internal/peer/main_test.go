package peer_test

import (
	"testing"

	"harborline/tools/testnet"
)

func TestMain(m *testing.M) {
	testnet.RealTimeIsSlow = true
	m.Run()
}
