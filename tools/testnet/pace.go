//go:build !phone

package testnet

const slowness = 1
