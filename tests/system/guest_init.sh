#!/bin/busybox sh
# shellcheck shell=dash
# The init process of the test guest. The first boot makes an ext4 file system and fills it. The second checks it.
set -e
/bin/busybox --install -s /bin
mkdir -p /proc /sys /dev /mnt /tmp
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
for module in /modules/*; do insmod "$module"; done

if [ -n "${SHELL_ONLY:-}" ]; then
  stty -echo
  echo "GUEST ready"
  while read -r command; do
    eval "$command" >/tmp/output || true
    echo "GUEST output $(tr '\n' ' ' </tmp/output)"
  done
fi

FILE_COUNT=${FILE_COUNT:-96}

# Writes every file, then keeps overwriting them until /stop exists. Checksums are taken before the data reaches ext4.
write_files() {
  index=0
  while [ $index -lt "$FILE_COUNT" ] || [ ! -e /stop ]; do
    name=file$((index % FILE_COUNT))
    head -c $((900000 + index % FILE_COUNT * 1001)) /dev/urandom >/buffer
    echo "$(md5sum </buffer | cut -c-32)  $name" >"/mnt/$name.md5"
    dd if=/buffer of="/mnt/$name" bs=1M conv=fsync 2>/dev/null
    index=$((index + 1))
    [ $index -ne 24 ] || echo "GUEST filling"
  done
}

if mount -t ext4 -o ro,noload /dev/vda /mnt 2>/dev/null; then
  cd /mnt
  cat ./*.md5 | md5sum -c -s
  echo "GUEST checked $(cat ./*.md5 | md5sum)"
  poweroff -f
fi

/tools/mke2fs -q -t ext4 -b 4096 /dev/vda
mount -t ext4 -o discard,errors=panic /dev/vda /mnt
write_files &
while read -r command && [ "$command" != stop ]; do
  echo "GUEST output $(eval "$command")"
done
touch /stop
wait $!
echo "GUEST wrote $(cat /mnt/*.md5 | md5sum)"
umount /mnt
reboot -f
