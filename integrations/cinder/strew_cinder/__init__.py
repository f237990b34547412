"""OpenStack Cinder's driver for Strew. docs/openstack.md describes its use."""
