version: "2"

run:
  timeout: 15m
  allow-parallel-runners: true

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocheckcompilerdirectives
    - gocritic
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - nosprintfhostport
    - reassign
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign

  settings:
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
        - (io.Closer).Close
        - (io.ReadCloser).Close
        - (net.Conn).Close
        - (net.Listener).Close
        - (*harborline/internal/net/wire.Conn).Close
        - (*harborline/internal/net/wire.socket).Close
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-keys-type
        - name: dot-imports
        - name: error-return
        - name: error-strings
        - name: errorf
        - name: exported
          arguments: [disableStutteringCheck]
        - name: indent-error-flow
        - name: package-comments
        - name: range
        - name: receiver-naming
        - name: time-naming
        - name: var-naming

    # Imports point down. Tests may assemble several layers, so most rules leave them out.
    depguard:
      rules:
        product:
          files: ["**/internal/**", "**/client/**", "**/cmd/harborline/**", "!$test"]
          deny:
            - {pkg: harborline/load, desc: the load tool and its checker stay apart from the product}
            - {pkg: harborline/experiments, desc: designs that lost are not linked into the product}
        client:
          files: ["**/client/**", "!$test"]
          deny:
            - {pkg: harborline/internal, desc: the public package depends on nothing internal}
        ways-in:
          files: ["**/internal/**", "!**/internal/ui/cli/**", "!**/tools/bench/**", "!$test"]
          deny:
            - {pkg: harborline/internal/ui/cli, desc: nothing builds on the command line}
        peer:
          files: ["**/internal/peer/**", "!$test"]
          deny:
            - {pkg: harborline/internal/ui/api, desc: ways in build on the peer}
            - {pkg: harborline/internal/ui/web, desc: ways in build on the peer}
        no-network:
          files:
            - "**/internal/sync/replicate/**"
            - "**/internal/content/vault/**"
            - "**/internal/sync/store/**"
            - "**/internal/sync/digest/**"
            - "**/internal/content/document/**"
            - "**/internal/content/seal/**"
            - "**/internal/sync/item/**"
            - "**/internal/authority/**"
            - "!$test"
          deny:
            - {pkg: net, desc: bytes leave a peer only through the gate}
            - {pkg: crypto/tls, desc: bytes leave a peer only through the gate}
            - {pkg: harborline/internal/net/wire, desc: bytes leave a peer only through the gate}
            - {pkg: harborline/internal/net/mesh, desc: imports point down}
            - {pkg: harborline/internal/peer, desc: imports point down}
        ciphertext-only:
          files: ["**/internal/sync/replicate/**", "**/internal/sync/gate/**", "**/internal/sync/store/**", "!$test"]
          deny:
            - {pkg: harborline/internal/content/vault, desc: replication handles ciphertext only}
            - {pkg: harborline/internal/content/seal, desc: replication handles ciphertext only}
        no-content:
          files: ["**/internal/net/mesh/**", "**/internal/net/wire/**", "!$test"]
          deny:
            - {pkg: harborline/internal/sync/store, desc: code that talks to the network outside the gate has no way to reach content}
            - {pkg: harborline/internal/sync/replicate, desc: code that talks to the network outside the gate has no way to reach content}
            - {pkg: harborline/internal/content/vault, desc: code that talks to the network outside the gate has no way to reach content}
            - {pkg: harborline/internal/peer, desc: imports point down}
        pure-rules:
          files: ["**/internal/authority/*.go", "!$test"]
          deny:
            - {pkg: os, desc: answers are a pure function of the records}
            - {pkg: time, desc: answers are a pure function of the records}
            - {pkg: harborline/internal/sync/store, desc: imports point down}
            - {pkg: harborline/internal/sync/item, desc: imports point down}
            - {pkg: harborline/internal/sync/replicate, desc: imports point down}
        independent-checker:
          files: ["**/load/check/model/**", "!$test"]
          deny:
            - {pkg: harborline/, desc: the checker has its own model of the rules}

  exclusions:
    rules:
      # A deferred Close has nobody to report to. Code that must know, as after a write, calls Close directly.
      - linters: [errcheck]
        source: '^\s*defer .*\.Close\(\)$'
