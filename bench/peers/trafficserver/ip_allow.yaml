ip_allow:
  - { apply: in, ip_addrs: [127.0.0.0/8, 192.0.2.0/24], action: allow, methods: [GET, HEAD] }
