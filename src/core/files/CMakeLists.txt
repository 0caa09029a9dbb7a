weft_messages(files)
weft_layer(files weft_transport weft_files_messages)
