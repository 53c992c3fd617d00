version: "2"
linters:
  default: standard
  enable:
    - depguard
    - errorlint
    - forbidigo
    - misspell
    - unconvert
    - usetesting
  settings:
    depguard:
      rules:
        state-machines:
          files:
            - "**/internal/{controller,node,node/cut,node/feed,node/replica,node/storage}/*.go"
            - "**/internal/{client,controller,node/replica,node/storage}/**/*.go"
            - "!**/bench/**"
            - "!$test"
          deny:
            - {pkg: net$, desc: use eventloop.Network}
            - {pkg: os$, desc: use vfs.FS}
            - {pkg: crypto/rand$, desc: use eventloop.Loop}
            - {pkg: github.com/helmsgate/ringkv/internal/runtime/transport$, desc: use eventloop.Loop and eventloop.Network}
        # The layers of docs/architecture.md. Each rule lists all packages of this module that its files may import.
        protocol:
          list-mode: lax
          files: ["**/internal/protocol/**", "!**/bench/**", "!$test"]
          deny: [{pkg: github.com/helmsgate/ringkv, desc: "shared definitions depend on no component"}]
          allow:
            - github.com/helmsgate/ringkv/internal/protocol/
            - github.com/helmsgate/ringkv/internal/runtime/bufferpool
            - github.com/helmsgate/ringkv/internal/runtime/clock
            - github.com/helmsgate/ringkv/internal/runtime/invariant
        runtime:
          list-mode: lax
          files: ["**/internal/runtime/**", "!**/bench/**", "!$test"]
          deny: [{pkg: github.com/helmsgate/ringkv, desc: "the runtime depends on no component"}]
          allow:
            - github.com/helmsgate/ringkv/internal/protocol/
            - github.com/helmsgate/ringkv/internal/runtime/
        client:
          list-mode: lax
          files: ["**/internal/client/**", "!**/bench/**", "!$test"]
          deny: [{pkg: github.com/helmsgate/ringkv, desc: "a client knows the nodes only by the protocol"}]
          allow:
            - github.com/helmsgate/ringkv/internal/client
            - github.com/helmsgate/ringkv/internal/protocol/
            - github.com/helmsgate/ringkv/internal/runtime/
        controller:
          list-mode: lax
          files: ["**/internal/controller/**", "!**/bench/**", "!$test"]
          deny: [{pkg: github.com/helmsgate/ringkv, desc: "the controller knows its node only as env.Host and env.Store"}]
          allow:
            - github.com/helmsgate/ringkv/internal/controller/
            - github.com/helmsgate/ringkv/internal/protocol/
            - github.com/helmsgate/ringkv/internal/runtime/
        data-path:
          list-mode: lax
          files: ["**/internal/node/{cut,feed,replica,storage}/**", "!**/feedtest/**", "!**/bench/**", "!$test"]
          deny: [{pkg: github.com/helmsgate/ringkv, desc: "the data path knows the controller only by the ring"}]
          allow:
            - github.com/helmsgate/ringkv/internal/node/
            - github.com/helmsgate/ringkv/internal/protocol/
            - github.com/helmsgate/ringkv/internal/runtime/
        node:
          list-mode: lax
          files: ["**/internal/node/*.go", "!**/bench/**", "!$test"]
          deny: [{pkg: github.com/helmsgate/ringkv, desc: "a node joins the controller and the data path"}]
          allow:
            - github.com/helmsgate/ringkv/internal/controller$
            - github.com/helmsgate/ringkv/internal/controller/env
            - github.com/helmsgate/ringkv/internal/node/
            - github.com/helmsgate/ringkv/internal/protocol/
            - github.com/helmsgate/ringkv/internal/runtime/
        relay:
          list-mode: lax
          files: ["**/internal/relay/*.go", "!**/bench/**", "!$test"]
          deny: [{pkg: github.com/helmsgate/ringkv, desc: "a relay is a view and a feed"}]
          allow:
            - github.com/helmsgate/ringkv/internal/client/
            - github.com/helmsgate/ringkv/internal/node/feed
            - github.com/helmsgate/ringkv/internal/node/storage$
            - github.com/helmsgate/ringkv/internal/protocol/
            - github.com/helmsgate/ringkv/internal/runtime/
        operations:
          list-mode: lax
          files: ["**/internal/operations/**", "!**/bench/**", "!$test"]
          deny: [{pkg: github.com/helmsgate/ringkv, desc: "a tool reaches the nodes only by the protocol"}]
          allow:
            - github.com/helmsgate/ringkv$
            - github.com/helmsgate/ringkv/internal/archive
            - github.com/helmsgate/ringkv/internal/client
            - github.com/helmsgate/ringkv/internal/controller/placement
            - github.com/helmsgate/ringkv/internal/node/cut
            - github.com/helmsgate/ringkv/internal/operations/
            - github.com/helmsgate/ringkv/internal/protocol/
            - github.com/helmsgate/ringkv/internal/runtime/
        agent:
          list-mode: lax
          files: ["**/internal/agent/**", "!**/bench/**", "!$test"]
          deny: [{pkg: github.com/helmsgate/ringkv, desc: "the agent uses the public API, and the handles of package client"}]
          allow:
            - github.com/helmsgate/ringkv$
            - github.com/helmsgate/ringkv/internal/agent/
            - github.com/helmsgate/ringkv/internal/client$
            - github.com/helmsgate/ringkv/internal/client/inbox
            - github.com/helmsgate/ringkv/internal/client/view$
            - github.com/helmsgate/ringkv/internal/client/writer/listing
            - github.com/helmsgate/ringkv/internal/operations/admin
            - github.com/helmsgate/ringkv/internal/protocol/prefixes
            - github.com/helmsgate/ringkv/internal/protocol/ring
            - github.com/helmsgate/ringkv/internal/runtime/
    forbidigo:
      forbid:
        - pattern: ^syscall\.(EADDRINUSE|ECONNREFUSED|ECONNRESET|EDQUOT|ENOSPC|EPIPE)$
          msg: it matches no error on Windows; use package oserror
        - pattern: ^raft\.NewProbe$
          msg: it exposes a replica's fields, and is for tests only
  exclusions:
    rules:
      - {linters: [forbidigo], path: '(_test\.go|_linux\.go|/oserror/|/testing/|^bench/)'}
    presets:
      - std-error-handling
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
