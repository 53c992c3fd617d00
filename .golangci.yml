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
