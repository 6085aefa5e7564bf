//go:build phone

package testnet

// slowness allows for a peer in WebAssembly, which must first be compiled, and then signs and encrypts a tenth as fast.
const slowness = 10
