module harborline/experiments/signatures

go 1.26.8

require (
	github.com/cloudflare/circl v1.6.5
	github.com/hdevalence/ed25519consensus v0.2.0
	github.com/oasisprotocol/curve25519-voi v0.0.0-20230904125328-1f23a7beb09a
)

require github.com/hashicorp/golang-lru/v2 v2.0.7 // indirect

require (
	filippo.io/edwards25519 v1.2.0 // indirect
	golang.org/x/crypto v0.62.0 // indirect
	golang.org/x/sys v0.51.0 // indirect
	harborline v0.0.0
)

replace harborline => ../..
