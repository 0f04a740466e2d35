#!/bin/sh
# Certbot's deploy hook. Only root can read Certbot's files, so this copies them for the replica,
# which reloads them once the key matches the chain.
set -eu
directory=${MIXVOTE_CONFIGURATION_DIRECTORY:-/etc/mixvote}
for name in fullchain.pem privkey.pem; do
  install -T -m 600 -o "$(stat -c %u "$directory")" "${RENEWED_LINEAGE:?}/$name" "$directory/$name.new"
  mv -T "$directory/$name.new" "$directory/$name"
done
# nginx reads its certificate only at a start or a reload.
if [ -e "${MIXVOTE_NGINX_CONFIGURATION:-/etc/nginx/conf.d/mixvote.conf}" ]; then
  systemctl try-reload-or-restart nginx
fi
