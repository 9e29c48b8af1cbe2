version: "2"
run:
  tests: true
  build-tags: [faulttest, browsertest]
  allow-parallel-runners: true
linters:
  default: standard
  enable: [copyloopvar, errorlint, forbidigo, unconvert, wastedassign]
  settings:
    forbidigo:
      forbid:
        - pattern: ^synctest\.Test$
          msg: use internal/test/bubble.RunTest, which does not crash the race detector
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
