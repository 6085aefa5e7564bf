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
    - exhaustive
    - forbidigo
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

    # Each folder is a layer, and imports point down: see docs/code.md. Tests may assemble several layers, so most rules leave them out.
    depguard:
      rules:
        product:
          files: ["**/internal/**", "**/client/**", "**/schema/**", "**/cmd/harborline/**", "!$test"]
          deny:
            - {pkg: harborline/load, desc: the load tool and its checker stay apart from the product}
            - {pkg: harborline/tools, desc: what only measures or tests stays apart from the product}
            - {pkg: harborline/experiments, desc: designs that lost are not linked into the product}
        client:
          files: ["**/client/*.go", "**/schema/*.go", "!$test"]
          allow: [$gostd, harborline/schema]
        layer-peer:
          files: ["**/internal/peer/**", "!$test"]
          deny:
            - {pkg: harborline/client, desc: imports point down}
            - {pkg: harborline/internal/ui, desc: imports point down}
        layer-app:
          files: ["**/internal/app/**", "!$test"]
          deny:
            - {pkg: harborline/client, desc: imports point down}
            - {pkg: harborline/internal/ui, desc: imports point down}
            - {pkg: harborline/internal/peer, desc: imports point down}
        app-local:
          files: ["**/internal/app/local/**", "!$test"]
          deny:
            - {pkg: harborline/internal/app/lookup, desc: imports point down}
            - {pkg: harborline/internal/app/spaces, desc: imports point down}
            - {pkg: harborline/internal/app/merging, desc: imports point down}
            - {pkg: harborline/internal/app/guard, desc: imports point down}
            - {pkg: harborline/internal/app/people, desc: imports point down}
            - {pkg: harborline/internal/app/publishing, desc: imports point down}
            - {pkg: harborline/internal/app/documents, desc: imports point down}
            - {pkg: harborline/internal/app/status, desc: imports point down}
        app-lookup:
          files: ["**/internal/app/lookup/**", "!$test"]
          deny:
            - {pkg: harborline/internal/app/spaces, desc: imports point down}
            - {pkg: harborline/internal/app/merging, desc: imports point down}
            - {pkg: harborline/internal/app/guard, desc: imports point down}
            - {pkg: harborline/internal/app/people, desc: imports point down}
            - {pkg: harborline/internal/app/publishing, desc: imports point down}
            - {pkg: harborline/internal/app/documents, desc: imports point down}
            - {pkg: harborline/internal/app/status, desc: imports point down}
        app-spaces:
          files: ["**/internal/app/spaces/**", "!$test"]
          deny:
            - {pkg: harborline/internal/app/merging, desc: imports point down}
            - {pkg: harborline/internal/app/guard, desc: imports point down}
            - {pkg: harborline/internal/app/people, desc: imports point down}
            - {pkg: harborline/internal/app/publishing, desc: imports point down}
            - {pkg: harborline/internal/app/documents, desc: imports point down}
            - {pkg: harborline/internal/app/status, desc: imports point down}
        app-merging:
          files: ["**/internal/app/merging/**", "!$test"]
          deny:
            - {pkg: harborline/internal/app/guard, desc: imports point down}
            - {pkg: harborline/internal/app/people, desc: imports point down}
            - {pkg: harborline/internal/app/publishing, desc: imports point down}
            - {pkg: harborline/internal/app/documents, desc: imports point down}
            - {pkg: harborline/internal/app/status, desc: imports point down}
        app-guard:
          files: ["**/internal/app/guard/**", "!$test"]
          deny:
            - {pkg: harborline/internal/app/people, desc: imports point down}
            - {pkg: harborline/internal/app/publishing, desc: imports point down}
            - {pkg: harborline/internal/app/documents, desc: imports point down}
            - {pkg: harborline/internal/app/status, desc: imports point down}
        app-people:
          files: ["**/internal/app/people/**", "!$test"]
          deny:
            - {pkg: harborline/internal/app/publishing, desc: imports point down}
            - {pkg: harborline/internal/app/documents, desc: imports point down}
            - {pkg: harborline/internal/app/status, desc: imports point down}
        app-publishing:
          files: ["**/internal/app/publishing/**", "!$test"]
          deny:
            - {pkg: harborline/internal/app/documents, desc: imports point down}
            - {pkg: harborline/internal/app/status, desc: imports point down}
        app-documents:
          files: ["**/internal/app/documents/**", "!$test"]
          deny:
            - {pkg: harborline/internal/app/status, desc: imports point down}
        layer-content:
          files: ["**/internal/content/**", "!$test"]
          deny:
            - {pkg: harborline/client, desc: imports point down}
            - {pkg: harborline/schema, desc: imports point down}
            - {pkg: harborline/internal/ui, desc: imports point down}
            - {pkg: harborline/internal/peer, desc: imports point down}
            - {pkg: harborline/internal/app, desc: imports point down}
        layer-sync:
          files: ["**/internal/sync/**", "!$test"]
          deny:
            - {pkg: harborline/client, desc: imports point down}
            - {pkg: harborline/schema, desc: imports point down}
            - {pkg: harborline/internal/ui, desc: imports point down}
            - {pkg: harborline/internal/peer, desc: imports point down}
            - {pkg: harborline/internal/app, desc: imports point down}
            - {pkg: harborline/internal/content, desc: imports point down}
        layer-net:
          files: ["**/internal/net/**", "!$test"]
          deny:
            - {pkg: harborline/client, desc: imports point down}
            - {pkg: harborline/schema, desc: imports point down}
            - {pkg: harborline/internal/ui, desc: imports point down}
            - {pkg: harborline/internal/peer, desc: imports point down}
            - {pkg: harborline/internal/app, desc: imports point down}
            - {pkg: harborline/internal/content, desc: imports point down}
            - {pkg: harborline/internal/sync, desc: imports point down}
        layer-rules:
          files: ["**/internal/authority/**", "**/internal/identity/**", "!$test"]
          deny:
            - {pkg: harborline/client, desc: imports point down}
            - {pkg: harborline/schema, desc: imports point down}
            - {pkg: harborline/internal/ui, desc: imports point down}
            - {pkg: harborline/internal/peer, desc: imports point down}
            - {pkg: harborline/internal/app, desc: imports point down}
            - {pkg: harborline/internal/content, desc: imports point down}
            - {pkg: harborline/internal/sync, desc: imports point down}
            - {pkg: harborline/internal/net, desc: imports point down}
        layer-base:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - {pkg: harborline/client, desc: imports point down}
            - {pkg: harborline/schema, desc: imports point down}
            - {pkg: harborline/internal/ui, desc: imports point down}
            - {pkg: harborline/internal/peer, desc: imports point down}
            - {pkg: harborline/internal/app, desc: imports point down}
            - {pkg: harborline/internal/content, desc: imports point down}
            - {pkg: harborline/internal/sync, desc: imports point down}
            - {pkg: harborline/internal/net, desc: imports point down}
            - {pkg: harborline/internal/authority, desc: imports point down}
            - {pkg: harborline/internal/identity, desc: imports point down}
        command-line:
          files: ["**/internal/**", "!**/internal/ui/cli/**", "!$test"]
          deny:
            - {pkg: harborline/internal/ui/cli, desc: nothing builds on the command line}
        no-network:
          files: ["**/internal/content/**", "**/internal/sync/**", "!**/internal/sync/gate/**", "!**/internal/sync/connect/**", "!$test"]
          deny:
            - {pkg: net$, desc: bytes leave a peer only through the gate}
            - {pkg: net/http, desc: bytes leave a peer only through the gate}
            - {pkg: crypto/tls, desc: bytes leave a peer only through the gate}
            - {pkg: harborline/internal/net, desc: bytes leave a peer only through the gate}
        # What holds a raw connection, or answers strangers, has no way to content but through the gate.
        connect:
          files: ["**/internal/sync/connect/**", "!$test"]
          allow: [$gostd, harborline/internal/identity, harborline/internal/net, harborline/internal/sync/bundle, harborline/internal/sync/gate]
        outsiders:
          files: ["**/internal/ui/gateway/**", "**/internal/content/public/**", "!$test"]
          deny:
            - {pkg: harborline/client, desc: outsiders see a peer only through a gate.Window}
            - {pkg: harborline/internal/peer, desc: outsiders see a peer only through a gate.Window}
            - {pkg: harborline/internal/app, desc: outsiders see a peer only through a gate.Window}
            - {pkg: harborline/internal/content/vault, desc: outsiders see a peer only through a gate.Window}
            - {pkg: harborline/internal/sync/replicate, desc: outsiders see a peer only through a gate.Window}
            - {pkg: harborline/internal/sync/store, desc: outsiders see a peer only through a gate.Window}
        pure-rules:
          files: ["**/internal/authority/*.go", "!$test"]
          deny:
            - {pkg: os, desc: answers are a pure function of the records}
            - {pkg: time, desc: answers are a pure function of the records}
        independent-checker:
          files: ["**/load/check/model/**", "!$test"]
          deny:
            - {pkg: harborline/, desc: the checker has its own model of the rules}

    # Only the gate holds a connection that can carry content. The exceptions are at the end of this file.
    forbidigo:
      analyze-types: true
      forbid:
        - {pattern: '^(wire\.Conn|wire\.Endpoint\.Dial.*|mesh\.Mesh\.(Dial|Splice)|gate\.NewPort)$', msg: package connect gives each connection to the gate}
        - {pattern: '^wire\.Conn\..*$', msg: only the gate uses a connection}
        - {pattern: '^(net|tls)\.(Dial.*|Listen|Listen[A-Z].*)$', msg: only the network layer and the ways in open sockets}
        - {pattern: '^(http\..*|net\.(Dialer|ListenConfig).*)$', msg: only the network layer and the ways in open sockets}
        - {pattern: '^wire\.(Network|TCP)\.(Dial|Listen)$', msg: only the network layer dials and listens}
        - {pattern: '^gate\.Port\.Consult$', msg: only a link gives a port its facts}
        - {pattern: '^merge\.(Files|Favouring|Diff|Between)$', msg: outsiders' text goes through package confined}
        - {pattern: '^(replicate|history)\.Revision\.Support$', msg: ask the vault for its standing}
        - {pattern: '^vault\.Vault\.Copy$', msg: a text leaves its scope through the door}

  exclusions:
    rules:
      # A deferred Close has nobody to report to. Code that must know, as after a write, calls Close directly.
      - linters: [errcheck]
        source: '^\s*defer .*\.Close\(\)$'
      # Raw connections are for the network layer and package connect, and for what only tests or measures.
      - linters: [forbidigo]
        path: '^(internal/net/|internal/sync/connect/|client/|cmd/harborline-|load/|tools/|experiments/)|_test\.go$'
      - linters: [forbidigo]
        path: '^internal/ui/'
        text: open sockets
      - linters: [forbidigo]
        path: '^internal/sync/replicate/(link|bundle)\.go$'
        text: its facts
      - linters: [forbidigo]
        path: '^internal/content/merge/'
        text: package confined
      - linters: [forbidigo]
        path: '^internal/(sync/(replicate|history)/|content/vault/standing\.go$)'
        text: its standing
      - linters: [forbidigo]
        path: '^internal/(app/guard/door|content/vault)/'
        text: through the door
      # Only a switch on a standing has to name every value, so that a new one cannot be overlooked. This lets off those that miss no "standing.X".
      - linters: [exhaustive]
        path-except: '^internal/content/standing/standing\.go$'
        text: 'map literal|switch: ([^s]|s[^t]|st[^a]|sta[^n])'
