// Package rulesmodel checks internal/authority against a second reading of
// docs/reference/rules.md. The model was written from that page alone, by
// someone who had not read the product's code. It uses the product only to
// encode records and to ask for its answers. For a long run:
//
//	go test ./rulesmodel -histories 300000
package rulesmodel
