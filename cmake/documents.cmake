# Copies the documents that the package holds from SOURCE to DESTINATION. A link to a file that
# stays behind becomes plain text, which names that file.
#     cmake -D SOURCE=. -D DESTINATION=FOLDER -P cmake/documents.cmake
cmake_minimum_required(VERSION 3.22)

function(replace_dead_links page)
  file(READ "${DESTINATION}/${page}" rest)
  cmake_path(GET page PARENT_PATH folder)
  set(text "")
  while(rest MATCHES "\\[([^][]*)\\]\\(([^):#]+)(#[^)]*)?\\)")
    set(link "${CMAKE_MATCH_0}")
    set(label "${CMAKE_MATCH_1}")
    cmake_path(APPEND folder "${CMAKE_MATCH_2}" OUTPUT_VARIABLE target)
    cmake_path(NORMAL_PATH target)
    string(FIND "${rest}" "${link}" start)
    string(LENGTH "${link}" length)
    math(EXPR end "${start} + ${length}")
    string(SUBSTRING "${rest}" 0 ${start} before)
    string(SUBSTRING "${rest}" ${end} -1 rest)
    if(NOT EXISTS "${DESTINATION}/${target}")
      set(link "${label} (`${target}` in the source)")
    endif()
    string(APPEND text "${before}${link}")
  endwhile()
  file(WRITE "${DESTINATION}/${page}" "${text}${rest}")
endfunction()

cmake_path(ABSOLUTE_PATH SOURCE)
cmake_path(ABSOLUTE_PATH DESTINATION)
file(INSTALL "${SOURCE}/README.md" "${SOURCE}/CHANGELOG.md" DESTINATION "${DESTINATION}")
file(INSTALL "${SOURCE}/docs" DESTINATION "${DESTINATION}" PATTERN data EXCLUDE)
file(INSTALL "${SOURCE}/deploy" DESTINATION "${DESTINATION}" USE_SOURCE_PERMISSIONS
     PATTERN debian EXCLUDE PATTERN *.service EXCLUDE)
set(DESTINATION "$ENV{DESTDIR}${DESTINATION}")  # As file(INSTALL) has done by itself.
file(GLOB_RECURSE pages RELATIVE "${DESTINATION}" "${DESTINATION}/*.md")
foreach(page IN LISTS pages)
  replace_dead_links("${page}")
endforeach()
