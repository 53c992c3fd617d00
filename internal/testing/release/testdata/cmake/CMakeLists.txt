cmake_minimum_required(VERSION 3.21)
project(zone C)
find_package(ringkv 1.2 REQUIRED)
add_compile_options(-Wall -Wextra -Werror)
add_link_options(-static)

add_executable(calls ../../../library/testdata/calls.c)
target_link_libraries(calls ringkv::ringkv)
add_custom_command(TARGET calls POST_BUILD COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_RUNTIME_DLLS:calls> $<TARGET_FILE_DIR:calls>)

add_executable(host ../host.c)
target_include_directories(host PRIVATE $<TARGET_PROPERTY:ringkv::ringkv,INTERFACE_INCLUDE_DIRECTORIES>)
