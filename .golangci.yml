version: "2"
linters:
  default: standard
  enable:
    - depguard
    - errorlint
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
  exclusions:
    presets:
      - std-error-handling
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
