# A script that defines STREW_BUILD_VERSION in the header OUTPUT. It is VERSION only for an unchanged checkout of the tag
# vVERSION in SOURCE_DIRECTORY, and otherwise names the commit.
execute_process(COMMAND git -C ${SOURCE_DIRECTORY} describe --tags --match v${VERSION} --always --dirty=.modified
                        --abbrev=7
                OUTPUT_VARIABLE description OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
if(description STREQUAL "")
  set(suffix +unknown)
elseif(NOT description STREQUAL v${VERSION})
  string(REGEX REPLACE "^v${VERSION}(-[0-9]+-g|\\.)" "" commit ${description})
  set(suffix +${commit})
endif()
file(CONFIGURE OUTPUT ${OUTPUT} CONTENT "#pragma once\n#define STREW_BUILD_VERSION \"${VERSION}${suffix}\"\n")
