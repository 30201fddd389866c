version: "2"

run:
  timeout: 10m

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - asasalint
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - dupl
    - durationcheck
    - errname
    - errorlint
    - forbidigo
    - gocheckcompilerdirectives
    - gocognit
    - gocritic
    - intrange
    - makezero
    - mirror
    - nilnesserr
    - nolintlint
    - nosprintfhostport
    - reassign
    - revive
    - sloglint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        # The simulator drives these, and replicas must not differ by what lies outside the log.
        cores:
          files:
            - "**/internal/proto/{wire,rule}/*.go"
            - "**/internal/replica/*.go"
            - "**/internal/replica/vsr/*.go"
            - "**/internal/replica/clock/*.go"
            - "**/internal/replica/health/*.go"
            - "**/internal/replica/{directory,healing}/*.go"
            - "**/internal/replica/{broker,apply,checkpoint,limits,lineage,topiclog,revocations,dates,tags}/*.go"
            - "**/internal/replica/fates/*.go"
            - "**/internal/replica/offsets/*.go"
            - "**/internal/replica/tagruns/*.go"
            - "**/internal/edge/kafkagroups/*.go"
            - "**/internal/replica/{mqttsessions,presence,retained}/*.go"
            - "**/internal/edge/mqttlease/*.go"
            - "**/internal/edge/*.go"
            - "**/internal/edge/{uplink,ration}/*.go"
            - "**/internal/edge/reads/*.go"
            - "**/internal/edge/mqttconn/*.go"
            - "**/internal/proto/mqtt/*.go"
            - "**/internal/edge/datagrams/*.go"
            - "**/internal/replica/logread/*.go"
            - "**/internal/replica/views/*.go"
            - "**/internal/backup/catalog/*.go"
            - "**/internal/archive/{blocks,volume}/*.go"
            - "**/internal/replica/{archived,coldlog}/*.go"
            - "**/internal/replica/fetches/*.go"
            - "**/internal/replica/budget/*.go"
            - "**/internal/replica/capacity/*.go"
            - "**/internal/replica/grant/*.go"
            - "**/internal/replica/lineup/*.go"
            - "**/internal/proto/seal/*.go"
            - "**/internal/gateway/*.go"
            - "**/internal/gateway/consumer/*.go"
            - "**/internal/gateway/route/*.go"
            - "**/internal/gateway/listen/*.go"
            - "!$test"
          list-mode: lax
          allow: [net/netip] # values only
          deny:
            - { pkg: net, desc: a core does no I/O }
            - { pkg: os, desc: a core does no I/O }
            - { pkg: syscall, desc: a core does no I/O }
            - { pkg: crypto/rand, desc: a core is given its randomness }
        state-machine:
          files: ["**/internal/replica/{broker,apply,checkpoint,limits,lineage,topiclog,revocations,dates,tags,capacity,fates,lineup,mqttsessions,offsets,presence,retained}/*.go", "**/internal/gateway/*.go", "!$test"]
          deny:
            - { pkg: math/rand, desc: its state depends only on its inputs }
            - { pkg: runtime, desc: its state depends only on its inputs }
        one-goroutine:
          files: ["**/internal/edge/*.go", "**/internal/edge/uplink/*.go", "**/internal/gateway/*.go", "!$test"]
          deny:
            - { pkg: sync, desc: its host does the locking }
        # The client table must be able to sit under any log.
        client-table:
          files: ["**/session/*.go", "**/internal/base/flat/*.go", "!$test"]
          list-mode: strict
          allow:
            [bufio, encoding/binary, errors, fmt, io, iter, math$, math/bits, runtime$, slices, sync, time, unsafe,
             corvale.example/harrowgate/internal/base/flat, corvale.example/harrowgate/internal/base/tablehook]
        # An audit that shared the product's code would share its mistakes.
        audit:
          files: ["**/lab/drill/audit/*.go", "**/lab/drill/record/*.go", "**/lab/scenario/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com
            - golang.org
            - corvale.example/harrowgate/internal/lab/drill/record
            - corvale.example/harrowgate/internal/lab/scenario
        product:
          files:
            - "**/client/**"
            - "**/session/**"
            - "**/internal/{archive,backup,base,proto,replica,edge,gateway,ops,sink}/**"
            - "!$test"
          deny:
            - { pkg: corvale.example/harrowgate/internal/lab, desc: the product does not depend on its test tooling }
    errcheck:
      # Closing a file stays checked: that is where a write can fail.
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
        - (io.Closer).Close
        - (io.ReadCloser).Close
        - (net.Conn).Close
        - (net.Listener).Close
        - (*crypto/tls.Conn).Close
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^(net\.(Dial|DialTimeout|Dialer\.Dial|Dialer\.DialContext|Lookup\w+|Resolve\w+|DefaultResolver)|tls\.(Dial|DialWithDialer|Dialer))$
          msg: use internal/base/dial, which keeps a name's addresses while name servers fail
        - pattern: ^(http\.(Transport|DefaultTransport|DefaultClient|Get|Head|Post|PostForm)|minio\.DefaultTransport|(pgx|pgconn)\.Connect(Config|WithOptions)?)$
          msg: this dials by itself, so give it the dialler of internal/base/dial
    gocognit:
      min-complexity: 40
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: blank-imports
        - name: context-keys-type
        - name: dot-imports
        - name: error-naming
        - name: error-return
        - name: error-strings
        - name: errorf
        - name: increment-decrement
        - name: indent-error-flow
        - name: package-comments
        - name: range
        - name: receiver-naming
        - name: superfluous-else
        - name: time-naming
        - name: unreachable-code
        - name: unused-parameter
        - name: var-declaration
        - name: var-naming
  exclusions:
    rules:
      - linters: [forbidigo] # which binds the product alone
        path: (_test\.go$|^(bench|examples|test|promisecheck|internal/lab|internal/base/dial)/)

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - corvale.example/harrowgate
